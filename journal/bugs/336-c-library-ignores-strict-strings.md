# Bug 336: the C library ignored `SQLITE_DBCONFIG_DQS_DML`

- **Status:** fixed.
- **Found by:** a model-run check of the C library against SQLite's API.
- **Symptom:** with double-quoted strings off, `DELETE ... WHERE "removed_at" IS NOT NULL` deleted every row of a table without that column.
- **Cause:** only two options of `sqlite3_db_config` were followed.
- **Fix:** with `DQS_DML` off, a statement's double-quoted tokens are sent in backticks, and the columns get their names back. With `DQS_DDL` off, that form is only compiled, so the schema keeps the program's text. `LEGACY_ALTER_TABLE` and `REVERSE_SCANORDER` become pragmas, and the other options that change results fail each statement with their name. Strings in stored views and triggers still work.
- **Test:** `tests/cases/clients/c_library_ignores_strict_strings.py`. `tests/clients/c_library/options.py` compares more inputs with a file.
- **Cost:** a script with a definition that needs the check runs statement by statement.
