# Bug 307: a script's error was retryable after it had committed

- **Status:** fixed.
- **Found by:** a model-run check of the drivers.
- **Symptom:** Python's `executescript()` committed the open transaction, failed and reported `is_retryable`. `sqlite3_exec` returned `SQLITE_ABORT_ROLLBACK` after 13 commits. The documented retry applied those again.
- **Cause:** Python took a lost transaction as proof that its commit had failed, but the script's own transaction can be the lost one. The C library chose the code by the error's kind alone.
- **Fix:** Python marks the error once its commit has succeeded. The C library returns `SQLITE_ERROR` in place of `SQLITE_BUSY` and `SQLITE_ABORT_ROLLBACK` if an earlier statement of the script may have committed, also with a row callback. The last statement does not count, because it has failed or has not run.
- **Test:** `tests/cases/clients/executescript_error_is_retryable_after_commit.py` and `c_script_error_is_retryable_after_commit.py`.
