# Bug 218: `PRAGMA defer_foreign_keys = ON` before `BEGIN` was lost

- **Found by:** a model-run check of the clients.
- **Case:** `tests/cases/sql/defer_foreign_keys_is_lost.py`, also with `--unrelated-commit`.
- **Symptom:** a transaction that SQLite commits failed with `SQLITE_CONSTRAINT`.
- **Cause:** the end of any transaction clears that flag. The server's schema check at `BEGIN` is one, and so is the rollback before it repeats a deferred transaction's reads.
- **Fix:** both set the flag again.
- **Test:** `foreign_keys_that_are_deferred_before_begin_stay_so_for_one_transaction` in pagefill-sqlite's `dependency`.
- **Cost:** a stream with settings or temporary objects reads the flag at each `BEGIN` and schema check.
