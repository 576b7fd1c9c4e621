# Bug 444: with an authorizer, a script held the write lock until other writes failed

- **Status:** fixed. It was a regression of bug 337's fix, and was never released.
- **Found by:** a model-run check of the SQL dialect.
- **Symptom:** PHP's `SQLite3::exec` took 3.4 s for 3,000 `INSERT`s in a transaction. With 30,000, other clients got `OVERLOADED`.
- **Cause:** each statement took three requests, and each schema change copied the whole schema.
- **Fix:** the script is authorized on the local copy, which follows its schema changes, and is sent in one request. Another request starts only after a rollback, a setting, `ANALYZE`, a renaming, `ALTER COLUMN` or `CREATE TABLE ... AS`. The statements before a denied one run, as on a file. Objects that were only added extend the copy.
- **Test:** `tests/cases/clients/php_sqlite3_script_blocks_writers.py`, and `print_denials_after_schema_changes` in `tests/clients/c_library/options.py`.
- **Cost:** one request for the schema's version. In a debug build on a loaded machine, the 3,000 `INSERT`s take 0.09 to 0.13 s (`0059abb1`: 0.07 to 0.10 s), and 100 tables with an index 0.08 to 0.13 s (0.08 to 0.10 s).
- **Limit:** another client's schema change during the script is not noticed.
