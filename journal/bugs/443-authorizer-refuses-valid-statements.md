# Bug 443: with an authorizer, the C library refused valid statements

- **Status:** fixed. It was a regression of bug 337's fix, and was never released.
- **Found by:** a model-run check of the SQL dialect.
- **Symptom:** in PHP's `SQLite3` class, which always sets an authorizer, an FTS4 table with `content=` and a leftover `sqlite_sequence` were "no such table". `ALTER COLUMN` and `BEGIN READONLY` were syntax errors, and an analyzed tenant's dump did not load.
- **Cause:** the local copy of the schema created virtual tables before their content tables, and knew only stock SQLite.
- **Fix:** the copy creates tables and views first, repeats failed definitions, and has SQLite's own tables. The server's statements are authorized as `BEGIN` and `RENAME COLUMN`, and a dump's with a writable schema. A statement that does not compile locally still fails, since the authorizer has not seen it.
- **Test:** `tests/cases/clients/php_sqlite3_refuses_valid_statements.py`.
