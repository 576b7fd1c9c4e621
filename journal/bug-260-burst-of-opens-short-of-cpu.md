# Bug 260: a burst of opens on too little CPU fails en masse (open)

- **Found by:** a model-run check of overload. [Bursts of opens](open-bursts.md#what-is-left) has an earlier sighting.
- **Case:** `tests/cases/stress/burst_of_opens_on_one_core.py`. It fails. CI does not run it, as its setup, its error
  codes and its recovery depend on the available CPU.
- **Expected failure:** `expected_failure_of_bug_260_abandoned_owner_lookups_hold_admission_permits` in
  `crates/pagefill-cluster/tests/slow_open.rs`, in virtual time. It shows what holds the permits, and not the lack of CPU.
- **Symptom:** with the store and three servers on one core, 1,136 to 1,631 of 2,500 concurrent first writes got
  `UNAVAILABLE` or no response, in three runs. At 32 at a time, all succeeded. Still on that core, a sample of 100 tenants
  had taken writes 38 s after the burst, and had its acknowledged rows.
- **With clients that retry:** `taskset -c 27-31 pagefill-faults open --tenant-count 8000 --timeout 10m` ran on `52ba01a`,
  at load averages of 70 to 215. About 820 tenants had an owner after four minutes, and nearly all after eight. Writes
  still failed after ten, with `OVERLOADED` or `OUTCOME_UNKNOWN`, as a server had no admission permit left. That run ended
  there, so it shows neither a recovery nor what held the permits.
- **Cause:** by reading, nothing limits concurrent opens below a server's 8,192 requests. They advance together, and so
  reach the takeover's timeout of 12 s together.
- **Considered, and not built for lack of time:** a limit on concurrent opens. It must adapt, since a fixed one would delay
  the first answers after a rack loss, and let the tenants of a stalled prefix hold every permit.

## What holds the permits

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

## Fixes to try

1. Let a tenant's concurrent lookups share one `acquire_ownership` and one permit, or end a lookup's wait for its probe
   after the router's timeout. That frees the permits, but not the CPU.
2. Limit a server's concurrent `pass_on` tasks and `request_successor` calls, and back them off while its store client is
   overloaded.
3. Limit concurrent opens, as above. `open_replica` precedes admission, so not even the 8,192 permits bound them.
