# Bug 134: a write to a temporary table makes a deferred transaction fail

- **Found by:** a model-run check of the changes to SQL and its clients.
- **Cases:** `tests/cases/sql/temporary_write_fails_deferred_transaction.py`, an expected failure.
- **Symptom:** An unrelated commit then causes `SQLITE_BUSY`.
- **Cause:** `run_with_read_log` drops the read log whenever `total_changes()` moves, also for `temp`.
- **Fix:** open, and not attempted. Proposed: Keep the log for writes that change only `temp`.
