# Bug 508: `query_many` exceeded the response limit on wide rows

- **Status:** fixed.
- **Found by:** a model-run check of suspected bugs.
- **Symptom:** `executemany(returning=True)` failed with `RESPONSE_TOO_LARGE` on 30,000 rows of 42 columns, and lost its transaction.
- **Cause:** only the size of a request limited its parameter sets, and each of their results repeats the columns.
- **Fix:** the first request has 128 sets, and each later one as many as give 4 MiB by the previous results. Nothing can be repeated after the error, which rolls back. A cursor has a larger limit, but is not hedged.
- **Cost:** one more round trip for over 128 sets.
- **Test:** `query_many_splits_results_that_exceed_the_response_limit`.
