# Bug 292: a failed pragma left foreign keys unchecked for other streams

- **Status:** fixed.
- **Found by:** a model-run check of transactions.
- **Symptom:** after `PRAGMA foreign_keys = ON` failed with `ARGS_INVALID`, a new stream committed an orphan.
- **Cause:** SQLite applies the pragma when it prepares it, but expires the cached statements only when it runs it.
- **Fix:** a failed setting is treated as a failed schema change: the stream's statement cache is dropped, and the connection is never pooled.
- **Test:** `failed_pragma_leaves_no_statement_without_foreign_key_checks`, and `tests/cases/sql/failed_pragma_leaves_foreign_keys_unchecked.py`.
