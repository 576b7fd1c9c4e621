# When a run without a client stops

The fixes of bugs 387 and 388 cancel a run whose client is lost. They caused bugs 517, 537 and 538, and missed 539, because each
looked at one signal of the client at one moment. This entry lists all signals, so that a change can be checked against them.

## The rule

Each copy of a request protects the run while it waits, and for a timeout afterwards: 1 s if its lease was cancelled, and 5 s if
its router is only silent or dead. `RequestLease::is_client_lost` is the only place that decides this. A repetition records the end of its
timeout when it stops waiting, so no check can fall between two repetitions.

## States

"Protected" means that a repetition waits, or that its timeout has not passed.

| The run | Its own copy | Protected | Not protected |
|---|---|---|---|
| Has not committed | Valid lease | Continues | Continues |
| | Cancelled lease | Stops at once, and the repetition runs | Stops at once |
| | Silent or dead router | Continues | Stops after 5 s |
| Has committed, no key deadline | Valid lease | Continues | Continues |
| | Cancelled lease | Continues, and requests wait | Stops once a request has waited 1 s |
| | Silent or dead router | Continues, and requests wait | Stops once a request has waited 5 s |
| Has committed, key deadline ahead | Any | Continues | Continues |
| Has committed, key deadline passed | Any | Continues, and requests wait | Stops once a request has waited 1 s |

A run that stops before a commit fails whole with a retryable error, which its key does not record. After a commit, its remaining
statements get `SQLITE_INTERRUPT`.

## Events

| Event | Effect |
|---|---|
| The lease is renewed, or a retry of the router arrives | Ends the timeout. The next loss starts a new one |
| The lease is cancelled during a silence | The timeout becomes 1 s, from the same start |
| The key's deadline is renewed | Ends a committed run's timeout and the waits for it. It does not protect an uncommitted run, whose commit needs its lease |
| A repetition ends, for any reason | Its own timeout starts |
| The waiting request ends | The timer continues, since short deadlines would otherwise never stop the run |
| A settlement has waited 250 ms | Stops the run in every state, since its client has given up |
| The owner is paused | Timeouts count from the first check that finds the loss, so a renewal has time to arrive |
| A drain, deletion, restore or operator cancels | [Independent of the client](bugs/491-schema-change-blocks-drain.md) |

Checking the table found two more faults. The end of any other keyed request restarted a settlement's 250 ms, so a busy tenant never
stopped the run. And a request that waited for a run past its deadline did not notice a renewal, and failed after 15 s.

## Rejected

- **Stop an uncommitted run although a repetition waits.** It cannot commit without its router, so the repetition could start sooner. But
  a statement in an open transaction needs no commit, and the repetition gets its response and its stream.
- **Let reads pass a run for which a repetition waits.** See [bug 517](bugs/517-router-loss-splits-keyed-pipeline.md).
