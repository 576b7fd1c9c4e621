# Without the store, a pipeline waited 10 s for each statement

**Found by** a model-run check of the known issues.

**Cases:** `tests/cases/object_store/request_without_store_exceeds_30_seconds.py`.

**Symptom.** Eight statements that needed missing pages took 80 to 90 s to fail. The manual says 30 s.

**Cause.** Each statement waited out the timeout of its own fetch.

**Fix.** A request keeps its first failed fetch, and its later misses fail with that error at once. Statements on local pages still run.

**Tests:** `misses_after_a_failed_fetch_fail_with_its_error` in `crates/pagefill-sqlite/tests/run_ahead/limits.rs`.

**Cost.** A later statement of that request fails even if its own page could be fetched.
