# Bug 322: Eloquent's connection never left a lost transaction

- **Status:** fixed.
- **Found by:** a model-run check of the connectors.
- **Symptom:** every later query failed with `TRANSACTION_ABORTED`, after a loss inside a nested transaction or just before the `COMMIT`.
- **Cause:** Eloquent sends no `ROLLBACK` after a failed `ROLLBACK TO` or a failed `COMMIT`.
- **Fix:** that of bug 314. And in the C library the `COMMIT` of a lost transaction ends it, as a `COMMIT` that fails with a rollback does in SQLite. It never returns `SQLITE_BUSY`, which would mean that the transaction is open. A repeated `COMMIT` gets the same error, and one `ROLLBACK` still succeeds.
- **Test:** `tests/cases/clients/eloquent_stays_in_lost_nested_transaction.py` and `eloquent_keeps_lost_transaction.py`.
