# Bug 335: the C library returned values under other columns' names

- **Status:** fixed.
- **Found by:** a model-run check of the C library against SQLite's API.
- **Symptom:** after another connection had dropped a column, a newly prepared `SELECT *` or `RETURNING *` had its former names. ActiveRecord and Go read them before the first step.
- **Cause:** `sqlite3_prepare` served a cached description until that same text had run as a read.
- **Fix:** a cached description gives only what the text determines. If a program reads the number or names of a wildcard's columns, or any declared type, before the first step, the statement is described again. See [the options](../c-library.md#cached-descriptions).
- **Test:** `tests/cases/clients/c_library_returns_values_under_old_column_names.py` and `c_library_returns_stale_column_names.py`. `tests/clients/c_library/options.py` compares more inputs with a file.
- **Cost:** one more request for each such preparation. Programs that read columns after the step, such as PDO and Python, send none.
