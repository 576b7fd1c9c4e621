# Bug 392: PHP segfaulted on `getSQL(true)`

- **Status:** fixed.
- **Found by:** a model-run check of an application on the C library.
- **Symptom:** `SQLite3Stmt::getSQL(true)` ended the process with SIGSEGV.
- **Cause:** `sqlite3_expanded_sql` returned NULL, which PHP does not expect.
- **Fix:** it puts SQLite's own literals for the bound values in place of the parameters.
- **Test:** `tests/cases/clients/php_expanded_sql_segfaults.py`. `tests/clients/c_library/options.py` compares more inputs with a file.
