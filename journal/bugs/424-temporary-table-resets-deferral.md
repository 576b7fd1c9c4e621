# Bug 424: a temporary table made the driver reset `defer_foreign_keys`

- **Status:** fixed.
- **Found by:** a model-run check of the clients.
- **Symptom:** the pragma before `BEGIN` had no effect, and the transaction failed a foreign key.
- **Cause:** the driver's query for temporary objects was a transaction of its own, whose end resets the pragma.
- **Fix:** it omits that query while the pragma may be set.
- **Test:** `tests/cases/clients/temporary_table_resets_defer_foreign_keys.py`.
