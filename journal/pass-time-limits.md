# Time limits of a pass of run-ahead

A pass had a budget of steps, which assumed a few microseconds for each. Bugs [488](bugs/488-slow-steps-in-run-ahead.md), [489](bugs/489-pass-ignores-statement-timeout.md), [501](bugs/501-pass-escapes-cpu-quota.md) and [503](bugs/503-slow-passes-block-cold-requests.md) had steps of milliseconds, and passes of 10 to 30 s that nothing could stop.

## Design

`PassTimer` reads the thread's CPU clock at most once a millisecond: at a progress callback, a page read or SQLite's allocator.

| A pass ends | Applies to |
|---|---|
| 100 ms of CPU time after its latest new miss | All |
| After 25 µs for each step of its budget: 200 ms at first, and 10 s at most | All. A queued pass always has the first budget |
| When its request is cancelled, abandoned or overdue | A pass inside a miss. After 10 ms its request's pacer also makes it wait for a core and the quota |
| After 25 ms, if its caller is gone, or it needs over a third of the quota's unused burst | A queued pass |

Its misses are used like those of a pass that is out of steps, and the next budget is three times as large.

A pass that the timer has ended with fewer pages than one in 10 ms is **unprofitable**. It counts as a failed prediction, so the next passes come at misses 2, 4, 8 and so on. Otherwise a query that takes 100 ms for each leaf would repeat its whole prefix for each leaf.

A queued pass that the timer ends is the last of its prefetch. Each other prefetch of the tenant that has by then waited 250 ms for a pass is skipped, and its request finds its pages itself. With the time limits alone, a point read took 3.4 s behind 10 slow queries whose clients stayed, and 7.6 s behind 40. A plain limit on that wait would let ordinary overload bypass [the queue of passes](cold-admission.md).

## Options not taken

- **Wall-clock time** would shorten passes on a loaded server, and so add round trips when they cost most.
- **A fixed limit for a whole pass** would stop a scan that keeps finding pages.
- **Pacing a queued pass** would keep one of its tenant's three threads while it sleeps.
- **A small `SQLITE_LIMIT_LENGTH`** would help only bug 488, and fail statements with large values.

## Simulation

The CPU clock is read only after tokio's clock has advanced. In a simulation that clock stands still during a pass, so only steps end it.

## Prefetch and the statement timeout

The prefetch before a request ends at the statement timeout. Each query and write of the request loses an equal share of that time from its own timeout. Charging all of it to the first statement would fail a large batch whose statements are each fast.

## Limits

- The parsing of the schema for a new connection of run-ahead is outside the timer.
- An instruction that neither allocates nor reads a page runs to the next progress callback.
- A pass inside a miss waits for the quota with its file locked. So an overdue write can keep the write lock for one more slice: 25 ms divided by the quota.
