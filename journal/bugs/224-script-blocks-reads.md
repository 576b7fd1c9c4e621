# Bug 224: a script that changes the schema blocks every read until it ends

- **Status:** fixed.
- **Found by:** a model-run check of the core.
- **Cases:** `tests/cases/sql/script_blocks_all_reads.py` and `tests/cases/sql/growing_script_blocks_size_reads.py`.
- **Symptom:** one request runs `ALTER TABLE` and then a write of about 25 s. Reads of other tables wait, and fail after
  15 s with `UNAVAILABLE`. As two requests, the statements delay no read. No answer is wrong.
- **Cause:** a request's first commit is visible at once, but is submitted only when the request ends, so that a failover
  keeps the request whole. Every read depends on the schema, and so waits for a txid that is not submitted.
- **First fix:** other connections read the state before a running request's first change of page 1. That state included
  its earlier commits, so a dump, `PRAGMA page_count` and `PRAGMA data_version` still failed. A model-run check found this.
- **Fix:** a writer publishes the snapshot before its request's first commit, and other connections begin on that
  snapshot. The writer withdraws it before its changes are submitted. No client can have seen those changes, so the
  history is one in which the writer's thread was paused before that commit. The longest gap between reads is 0.1 s.
- **Rejected:** using that snapshot only once the schema has changed. A reader's second statement could then see an older
  state than its first.
- **Tests:** `schema_change_is_invisible_until_its_request_ends` and `no_read_depends_on_the_commits_of_a_running_request`
  in pagefill-sqlite's `dependency`.
- **Cost:** one more mutex for each snapshot and commit, not measured. A deferred transaction that begins after a running
  request's first commit reads the earlier state instead of waiting, so its first write fails with `SQLITE_BUSY`.
