# Bug 18: a savepoint let half a transaction commit

- **Found by:** a model-run check of the SQL layer.
- **Cases:** `tests/cases/sql/savepoint_commits_after_failed_begin.py`,
  `tests/cases/sql/v1_batch_with_savepoint_commits_half.py`.
- **Symptom:** a `v1/batch` with RELEASE committed without its failed step. After a failed BEGIN, the writes
  inside a SAVEPOINT committed.
- **Cause:** RELEASE and ROLLBACK TO were classified as the end of a transaction, and SAVEPOINT as BEGIN.
- **Fix:** each has a kind of its own. After a failed BEGIN the pipeline refuses SAVEPOINT like a write. That
  now holds for every failure of a BEGIN, also before it runs, and for an unknown `sql_id`.
- **Tests:** `transaction::unconditional_batch_with_savepoints_is_made_atomic`,
  `transaction::writes_that_were_pipelined_after_a_failed_begin_are_refused`.
- **Cost:** none.
