# Bug 134: a write to a temporary table made a deferred transaction fail

- **Found by:** a model-run check of the changes to SQL and its clients.
- **Cases:** `tests/cases/sql/temporary_write_fails_deferred_transaction.py`.
- **Symptom:** an unrelated commit then caused `SQLITE_BUSY`.
- **Cause:** `run_with_read_log` dropped the read log whenever `total_changes()` moved, also for `temp`.
- **Fix:** a rollback undoes such writes, so they run again with the reads, from the counters that the transaction
  began with. Their row counts and rowids must be the same too.
- **Tests:** `temporary_writes_conflict_only_if_their_results_change` in pagefill-sqlite's `dependency`.
- **Cost:** none. A pragma that changes a setting after such a write still drops the log, because a rollback keeps the
  setting.
