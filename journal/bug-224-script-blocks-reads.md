# Bug 224: a script that changes the schema blocks every read until it ends

- **Status:** narrowed. It is open for reads that depend on a script's earlier commits.
- **Found by:** a model-run check of the core.
- **Case:** `tests/cases/sql/script_blocks_all_reads.py`.
- **Symptom:** one request runs `ALTER TABLE` and then a write of about 25 s. Reads of other tables wait, and fail after
  15 s with `UNAVAILABLE`. As two requests, the statements delay no read. No answer is wrong.
- **Cause:** a request's first commit is visible at once, but is submitted only when the request ends, so that a failover
  keeps the request whole. Every read depends on the schema, and so waits for a txid that is not submitted.
- **Fix:** a writer publishes its snapshot before each commit, until one has changed page 1. Other connections then begin on
  that snapshot. The writer withdraws it before its changes are submitted. No client can have seen those changes, so the
  history is one in which the writer's thread was paused before that commit. The longest gap between reads is 0.2 s.
- **Rejected:** using the state before the request's first commit once the schema has changed. A reader's second statement
  could then see an older state than its first.
- **Test:** `schema_change_is_invisible_until_its_request_ends` in pagefill-sqlite's `dependency`.
- **Cost:** one more mutex for each snapshot and commit, not measured. A deferred transaction that begins during such a
  script reads the old schema instead of waiting, so its first write can fail with `SQLITE_BUSY`.
- **Open:** that snapshot includes the script's commits before its schema change, which are not submitted either. If they
  grow the database, a dump, `PRAGMA page_count` and `PRAGMA data_version` depend on them, and fail after 15 s with
  `UNAVAILABLE`. A read of another table succeeds. A model-run check of the fix found this, and
  `tests/cases/sql/growing_script_blocks_size_reads.py` is an expected failure. No fix was tried beyond the rejected one.
