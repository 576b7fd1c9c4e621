# Bug 492: under a CPU quota, a schema change got its tenant's reads refused

- **Status:** fixed.
- **Found by:** a model-run check of the promises.
- **Case:** `tests/cases/overload/schema_change_uses_up_cpu_quota.py`.
- **Cause:** a run charged each slice of 25 ms at once, and went on as soon as the debt was within the burst. At a quota of
  0.1, the debt was then always about 250 ms too high, and a request is refused at 75 ms.
- **Fix:** a schema change pays for a slice in parts, which leave half of the burst to other requests. It pays at least half
  of the quota, so that reads cannot keep it, and the write lock, for good. Long queries are charged as before, since their
  refusals are what limits them.
- **Test:** `schema_change_uses_the_spare_quota_and_delays_no_request`.
