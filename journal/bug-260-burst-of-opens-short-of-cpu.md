# Bug 260: a burst of opens on too little CPU fails en masse (open)

- **Found by:** a model-run check of overload. [Bursts of opens](open-bursts.md#what-is-left) has an earlier sighting.
- **Case:** `tests/cases/stress/burst_of_opens_on_one_core.py`, an expected failure.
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
