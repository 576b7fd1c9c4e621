# Bug 293: SQL after an unpredicted inline commit blocked a worker, or failed

- **Status:** fixed.
- **Found by:** a model-run check of suspected bugs.
- **Symptom:** `/ping` stalled for seconds, or a sort failed with `SQLITE_IOERR_WRITE`.
- **Cause:** an inline run has no budget once it has committed. A prediction from the text was to exclude later statements, and assumed that every `BEGIN` runs and succeeds.
- **Fix:** the session counts the statements that it has not run, other than `COMMIT` and `ROLLBACK`. The commit hook aborts an inline run while any remain. The prediction now only spares that attempt.
- **Test:** `inline_run_commits_only_in_its_last_statement`, and `tests/cases/sql/sql_after_inline_commit_blocks_worker.py`.
