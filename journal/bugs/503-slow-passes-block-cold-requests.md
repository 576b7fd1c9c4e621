# Bug 503: three slow queries blocked their tenant's cold reads and writes

- **Status:** fixed.
- **Found by:** a model-run check of SQL on missing pages.
- **Case:** `tests/cases/overload/slow_passes_block_cold_writes.py`.
- **Symptom:** after three slow queries whose clients had left, a point read and a one-row write that missed a page took 29.5 s.
- **Cause:** a tenant has three threads for queued passes of run-ahead, and each slow pass kept one until the statement timeout.
- **Fix:** a queued pass takes at most 200 ms of CPU time, or 25 ms once its caller is gone. One that reaches a limit ends its prefetch, and those that have waited 250 ms behind it. See [the design](../pass-time-limits.md).
- **Test:** `pass_with_slow_steps_ends_soon_after_its_miss`, `prefetch_stops_waiting_behind_slow_passes`.
