# Bug 489: a pass inside a miss ignored the statement's timeout

- **Status:** fixed.
- **Found by:** a model-run check of SQL on missing pages.
- **Case:** `tests/cases/overload/nested_pass_ignores_statement_timeout.py`.
- **Symptom:** a slow write with a timeout of 1 s kept the write lock for 10 s after it missed a page, and another client's write failed.
- **Cause:** the pass of run-ahead had only the server's limits. It knew neither the statement's timeout, nor the request's deadline, caller or cancellation. The prefetch before a request was outside the timeout too.
- **Fix:** the pass checks them once a millisecond. A prefetch ends at the statement timeout, and counts toward it. See [the design](../pass-time-limits.md).
- **Test:** `long_pass_is_paced_by_its_request`, `prefetch_counts_toward_the_statement_timeout`.
