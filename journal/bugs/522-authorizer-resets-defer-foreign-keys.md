# Bug 522: an authorizer reset a pending `defer_foreign_keys`

- **Status:** fixed.
- **Found by:** a model-run check of the drivers' fixes.
- **Symptom:** PHP's `SQLite3::exec('PRAGMA defer_foreign_keys = ON; BEGIN; ...')` failed on a foreign key that a file defers.
- **Cause:** the C library read the schema, and ran its guard, before the script's `BEGIN`. The end of either read's transaction reset the pragma.
- **Fix:** while the pragma is pending, a request ends after `BEGIN` or `SAVEPOINT`, so that the schema is read inside the transaction.
- **Test:** `tests/cases/clients/authorizer_resets_defer_foreign_keys.py`.
