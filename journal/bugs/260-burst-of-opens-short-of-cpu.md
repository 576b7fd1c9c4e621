# Bug 260: a burst of opens on too little CPU fails en masse (narrowed)

- **Found by:** a model-run check of overload. [Bursts of opens](../open-bursts.md#what-is-left) has an earlier sighting.
- **Case:** `tests/cases/overload/burst_of_opens_on_one_core.py`. Its result depends on the machine's load, so `run` leaves it out.
- **Tests:** see [Fix](#fix).
- **Symptom:** with the store and three servers on one core, 1,136 to 1,631 of 2,500 concurrent first writes got
  `UNAVAILABLE` or no response, in three runs. At 32 at a time, all succeeded. Still on that core, a sample of 100 tenants
  had taken writes 38 s after the burst, and had its acknowledged rows.
- **With clients that retry:** `taskset -c 27-31 pagefill-faults open --tenant-count 8000 --timeout 10m` ran on `52ba01a`,
  at load averages of 70 to 215. About 820 tenants had an owner after four minutes, and nearly all after eight. Writes
  still failed after ten, with `OVERLOADED` or `OUTCOME_UNKNOWN`, as a server had no admission permit left. That run ended
  there, so it shows neither a recovery nor what held the permits.
- **Cause:** by reading, nothing limited concurrent opens below a server's 8,192 requests. They advance together, and so
  reach the takeover's timeout of 12 s together.

## What held the permits before the fix

Six servers and the store shared two or three cores of a busy machine, and 8,000 clients retried their first writes.
Each build ran once.

| Build | Cores | Clients that succeeded | After the clients stopped |
|---|---|---|---|
| Release, `a71632d` | 2 | 1,367 in 241 s | 32 clients completed 2 writes in 180 s |
| Debug, with counters | 3 | 5,943 in 236 s | After 330 s without a client, the cores were still saturated, and each server had 7,837 to 8,192 permits taken |
| Debug, with the attempt below | 3 | 5,024 in 421 s | The cores were still saturated after 120 s |

**No run recovered while it was observed.** More cores and a restart were not tried.

- **Abandoned owner lookups hold the permits.** At the end of the second run, about 48,600 `Acquire` handlers held one,
  while 107 lookups had a caller. A handler outlives its caller, and each retry adds another. With a slow store alone,
  they release their permits when the open ends.
- **Nearly all wait in `probe_log`,** where time in the store client's queue has no limit. One server sent only about
  40 to 140 GETs a second. Probes still ended, but rarely.
- **The servers keep sending lookups without clients.** By reading, a member with unstored entries asks for an owner every
  20 s, and each stalled tenant probes its peers about every 2 s (`pass_on`). Their shares of the CPU were not measured.

## Tried and failed

A lane of the store client wakes only its first waiter, which wakes the next, so a long run queue limits its rate. The
attempt admitted all waiters of a foreground lane that had a free connection in one pass. The burst stalled as before, so
the change was not kept.

## Fix

The tests use virtual time. Each failed with its part disabled. The first four are in
`crates/pagefill-cluster/tests/slow_open.rs`, and the others in that crate's `src/owner_lookup.rs`.

| Part | Test |
|---|---|
| Owner lookups open 32 tenants at once. Each further open starts after a timer of 1 ms, if that is at most 4 ms late. After 30 s in the queue, a lookup gets `OVERLOADED` | `opens_are_refused_only_while_timers_are_late` |
| After a late timer, the open starts within 1 s. So the queue advances even if no open ends, and cannot deadlock | `opens_start_while_stalled_tenants_hold_every_permit` |
| A tenant takes one open permit or queue entry, however many requests wait for it | `writes_to_one_tenant_share_one_open_permit` |
| A tenant's lookups share one `acquire_ownership` and one admission permit for each value of `has_request` | `abandoned_owner_lookups_share_one_admission_permit` |
| A handler that joined a running lookup joins the next too, unless this server has become the owner | `call_does_not_return_the_route_of_an_earlier_lookup`, `call_retries_after_the_error_or_panic_of_an_earlier_lookup` |
| A handler that started no lookup leaves after 60 s | `only_the_creator_waits_past_the_routing_timeout` |

A first version also limited repeated prefix checks, successor requests and prefetches. One run recovered without those
limits, and by reading, the first two let stalled tenants delay the handover of others, so they were removed.

## Measurements

The machine has 32 cores and had load averages of 70 to 180, so timers were often late. No run had a quiet machine.
"Before" is the release build of `287791b`. "After" is a release build of the fix with a queue timeout of 10 s. That refused up to
595 of 2,400 first writes in bursts that "before" completed in two of three runs, so the timeout became 30 s. "Final" is a debug build.

**Overload.** Six servers and the store were pinned to a few cores, and 8,000 clients retried their first writes. Each build ran once.

| Build | Cores | Clients that succeeded | 32 clients, from 45 to 75 s after the others stopped |
|---|---|---|---|
| Before | 2 | 2 in 90 s | 48 writes succeeded, and 29 failed |
| After | 2 | 3,102 in 98 s | 1,194 succeeded, and none failed |
| Final | 3 | 5,166 in 92 s | 2,863 succeeded, and none failed |

**Rack loss.** Two of six servers were killed, and each tenant that they had owned got a write at once. A standby has its
tenant open, so a failover to it is not queued. The cells give the median and p99 latency in seconds, for three runs.

| Tenants | Builds ran | Before | After |
|---|---|---|---|
| 1,200, of which 345 to 466 lost their owner | At the same time | 3.8/7.7, 2.6/7.5, 5.3/7.2. No errors | 2.0/5.9, 2.2/4.5, 2.6/6.9. No errors |
| 2,400, of which 637 to 953 did | Alternately | 9.3/15.8, 1.9/4.7, 2.7/6.6. 12 `UNAVAILABLE` | 9.9/15.6, 2.1/3.5, 6.5/16.2. 64 `UNAVAILABLE` |

In the second row, the three runs with errors and a p99 of 16 s had load averages of 167 to 179, and the others 79 to 98.

**Stalled tenants.** On three servers, the prefixes of 300 opening tenants stalled. The first writes of 150 others had a median
of 3.3 s before (load average 82), 10.7 s after (126, with 24 refusals), and 6.4 s in the final build (79, with none).

**Cost:** past 32 concurrent opens, a server starts at most 500 to 1,000 more a second. While its timers are late, also
because of other programs, it may start only one more a second.

## Two regressions of the fix (fixed)

A model-run check of the fix found both. Their cases are in `tests/cases/stress`. Each test failed with its part disabled.

**Writes that waited for a takeover bypassed the request limit** (`lookups_bypass_request_limit.py`).

- **Symptom:** 2,289 to 2,824 of a tenant's 3,000 writes were in progress, against 1,024 before.
- **Cause:** only the shared lookup took a permit, while each handler held a parsed workload.
- **Fix:** `limit_lookup_wait` bounds the handlers at 1,024 for a tenant and 8,192 for a server. The case has 1,024 in three of three runs.
- **Tests:** `writes_that_wait_for_a_takeover_are_limited`, `oldest_waiter_is_evicted_only_by_live_waiters`. None reaches the server's bound.
- **Cost:** the oldest waiter gets `OVERLOADED`, not the newest. Otherwise abandoned calls would lock out the others again.

**A tenant with overlapping writes starved in the open queue** (`busy_tenant_starves_in_open_queue.py`).

- **Symptom:** up to four of five such tenants got `OVERLOADED` for all 31 writes, while later tenants opened.
- **Cause:** the queue entry belonged to one caller. After its timeout, the next began at the tail with the rest of its own 30 s.
- **Fix:** the entry is a shared future, which lives while any caller waits. In one run, 151 of those 155 writes succeeded, and none was overtaken.
- **Test:** `tenant_keeps_its_queue_position_after_its_first_lookup_times_out`.

## The waiter limit failed a failover's retries (fixed)

A model-run check of that limit found this regression (`overload/evicted_retry_has_unknown_outcome.py --abandon`).

- **Symptom:** while 150 clients abandoned writes during a takeover, all 20 writes that the dead owner had applied got `OUTCOME_UNKNOWN`.
- **Cause:** their retries were the oldest waiters, so they were evicted first. Any error of a lookup ended `send_attempts`.
- **Fix:** a retry whose lookup gets `OVERLOADED` starts its next round, with the same backoff and deadline. At the deadline it still gets `OUTCOME_UNKNOWN`.
- **Test:** `evicted_retry_repeats_its_lookup_until_the_routing_timeout`, which failed without the fix. The case passed two of two runs.
- **Cost:** each repeated lookup can evict another waiter. Under a lasting overload, such a write fails after 15 s or more, not at its first eviction.

## Later overload runs did not recover reliably

The overload ran seven more times, in debug builds on three cores, at load averages of 35 to 264. In each run, 5,347 to 6,343
clients succeeded in about 90 s. Then they stopped, and 32 others began 45 s later.

| Build | Runs | After the clients stopped |
|---|---|---|
| Without those two fixes | 3 | One recovered after about 75 s. In two, writes still failed when the run ended, after 120 s |
| With them | 4 | Writes still failed when the runs ended, after 75, 120, 120 and 180 s |

So the single runs under [Measurements](#measurements) overstate the fix. The cores stayed saturated without clients, and the cause
was not found. These runs are too few to compare the builds.

## What is left

- In the final build's overload run, 50 attempts got `UNAVAILABLE` and 68 got `OUTCOME_UNKNOWN`. The expected failure of bug 184 in `slow_open.rs` shows the takeover's timeout.
- The queue is FIFO, and an open under a stalled prefix keeps its permit until it times out. While timers are late, over 32
  such tenants on a server delay other opens, and enough of them cause `OVERLOADED`. Open tenants are not queued.
- Queries make timers late too. With a store delay of 1 s and one tenant's queries on a server's two cores, 274 of 800 first
  writes got `OVERLOADED`, while `287791b` completed all within 44 s (one or two runs). The limit cannot tell what uses the CPU. No change was tried.
- A failover to a witness is queued, as it opens the tenant. By reading, it holds its open permit during the lease wait. Releasing
  the permit after `open_replica` would leave the takeovers' probes without a limit, so that was not tried.
- Reads, standbys and handovers open tenants without the limit.
- A handler does not learn that its caller has left. Only time limits the handlers in the open queue.
- `open_replica`, a started `probe_log` and the store client's queue have no deadline.

## Why an overload outlasted its clients

One task measured the load, which also stamped liveness, and swept every replica each 30 s, with one blocking call for each idle one. Short of CPU, the sweep took over 10 s, so the server failed its pings, and the repair work of those false failovers kept it short of CPU. The stamp now has a task that does nothing else, and the sweep another. `servers_answer_pings_while_their_sweeps_wait_for_a_thread` holds the only blocking thread for 90 s; before the change the tenant's group was replaced. Opens for clients that have left, and the lack of a budget for repair work, remain.

One run of a release build with 3 servers on one core, 6,000 tenants and a retrying client for each: every first write succeeded within 141 s, after 7,614 refusals with `OVERLOADED`. There was no failover, and canary writes succeeded 1 s later. `0fdca77` is reported never to have recovered from this load; it was not run again.
