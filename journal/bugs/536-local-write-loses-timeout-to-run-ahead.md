# Bug 536: a write on local pages lost part of its timeout to run-ahead

- **Status:** fixed, and in no release.
- **Found by:** a model-run check of the fixes of run-ahead.
- **Symptom:** during a fill, a write of 180 ms that missed no page exceeded a `statement_timeout` of 300 ms.
- **Cause:** the fix of bug 489 deducted a prefetch's time even if it fetched nothing.
- **Fix:** only a prefetch that has waited for a page counts.
- **Test:** `tests/cases/sql/local_write_loses_timeout_to_run_ahead.py`. It depends on the machine's load, so CI skips it, and runs `prefetch_without_a_fetch_leaves_the_whole_statement_timeout`.
