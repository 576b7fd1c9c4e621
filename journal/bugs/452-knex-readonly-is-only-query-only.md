# Bug 452: a pragma turned off Knex's `options.readonly`

- **Status:** fixed.
- **Found by:** a model-run check of the SQL dialect and the tools.
- **Symptom:** after `PRAGMA query_only = OFF` in a transaction or a script, a `DELETE` committed. `BEGIN IMMEDIATE` failed, though it works on a read-only file.
- **Cause:** the fix of bug 421 guarded only later streams.
- **Fix:** such a connection refuses SQL that turns `query_only` off, and begins its transactions as deferred.
- **Remaining differences:** `CREATE TEMP`, and `BEGIN IMMEDIATE` inside a script, fail with `SQLITE_READONLY`.
- **Tests:** `tests/cases/clients/knex_readonly_differs_from_file.py`.
