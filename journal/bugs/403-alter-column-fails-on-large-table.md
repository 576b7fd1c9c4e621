# Bug 403: `ALTER COLUMN` failed on a table over 4 GiB

- **Status:** fixed.
- **Found by:** a model-run check of transactions.
- **Symptom:** `SQLITE_FULL` for a table over a quarter of `--max-temporary-size`.
- **Cause:** the rows were copied to a temporary table before the transaction had written the database. Only after that does a large tenant get its temporary files in the data directory.
- **Fix:** the statement first writes the database's header, unchanged.
- **Test:** `tests/cases/sql/alter_column_fails_on_large_table.py`.
