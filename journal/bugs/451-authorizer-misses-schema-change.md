# Bug 451: a prepared statement was not authorized again after a schema change

- **Status:** fixed.
- **Found by:** a model-run check of the SQL dialect.
- **Symptom:** a retained `SELECT *` returned a denied column that a migration had added, and a retained `UPDATE` ran a new trigger's denied `DELETE`. A denied pragma ran as a table-valued function.
- **Cause:** the C library asked the authorizer again only after `sqlite3_set_authorizer`.
- **Fix:** in the same request, a guard query precedes the statement, and fails if the schema is not that of the authorization. The library then copies the schema, authorizes again and repeats the request. A separate request for the version would have doubled the round trips of every PHP program; with the guard, `sqlite3_prepare` needs none either. Reading `pragma_NAME` reports `SQLITE_PRAGMA`, without the argument.
- **Test:** `tests/cases/clients/authorizer_misses_schema_change.py`, and `print_denials_after_schema_changes` in `tests/clients/c_library/options.py`.
- **Cost:** with an authorizer and 200 objects, on loopback and a loaded machine, 2,000 point reads of PHP in autocommit take 1.6 to 1.8 s (`0059abb1`: 0.7 to 1.1 s), and 2,000 `INSERT`s in a transaction 0.8 to 0.9 s (0.7 to 0.9 s).
- **A concurrent change:** outside a transaction, a commit could come between the guard and a query, and scripts and schema changes had only a check in an earlier request. Now every statement that uses the schema has a guard, and the two share the write lock or a transaction. A script has one guard if it starts with a write that takes the lock; otherwise its statements run alone. Inside a transaction the snapshot suffices, so a script's request ends at its `COMMIT`. The guard's error has a random number, so that a script cannot imitate it and be repeated. Tests: `no_commit_comes_between_a_guard_and_its_statement`, and `print_denials_after_concurrent_schema_changes`.
