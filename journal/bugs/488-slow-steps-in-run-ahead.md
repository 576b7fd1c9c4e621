# Bug 488: a cold write that builds a path recursively spun in run-ahead

- **Status:** fixed.
- **Found by:** a model-run check of SQL on missing pages.
- **Case:** `tests/cases/sql/cold_path_query_spins_in_run_ahead.py`.
- **Symptom:** on a tenant with missing pages and any trigger, a write that joins the names of 14 ancestors kept a core and the write lock for 15 s.
- **Cause:** a placeholder repeated a row, which became its own parent. The fix of [bug 79](079-endless-recursion-in-run-ahead.md) bounded the steps of that recursion, but each took longer than the last.
- **Fix:** a pass ends 100 ms of CPU time after its latest new miss, and unprofitable passes become rarer. See [the design](../pass-time-limits.md).
- **Test:** `pass_with_slow_steps_ends_soon_after_its_miss`, and those of `pass_timer.rs`.
- **Cost:** a clock read for each step of a pass. Misses that over 100 ms of work separate are fetched in separate rounds.
