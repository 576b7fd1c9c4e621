# Bug 203: throttled tenants delay the commits of an unthrottled one (open)

- **Found by:** a model-run check of recent fixes.
- **Case:** `tests/cases/stress/throttled_tenants_delay_others.py`, an expected failure.
- **Symptom:** while the store throttles every request of 40 tenants, another tenant's write waits up to 9.2 s, where it
  takes 0.09 s otherwise. Nothing is lost.
- **Cause:** a throttled request keeps its slot through 10 s of retries, and throttling lowers the limit of the whole lane.
  Before [bug 184](bug-184-throttled-retries-in-a-burst-of-opens.md)'s fix, 40 tenants caused no delay and 70 the same one.
- **Not tried:** applying the lower limit only to throttled tenants. In a burst of opens, every tenant starts as
  unthrottled, so that may undo bug 184's fix. That fix stays, because without it over four times as many requests
  fail after a mass loss, and this bug only needs more tenants.
