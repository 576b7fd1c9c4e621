# Bug 337: the C library ran statements that an authorizer denied

- **Status:** fixed.
- **Found by:** a model-run check of the connectors.
- **Symptom:** a denied `DELETE` removed every row, in Go and PHP. JDBC's `restore from` likewise succeeded and restored nothing.
- **Cause:** the call returned an error code, which no driver reads, since it cannot fail in SQLite.
- **Fix:** each statement is first compiled on an empty local copy of the tenant's schema, where SQLite calls the authorizer. `SQLITE_IGNORE` fails the statement. A refusal of all statements would have broken PHP's `SQLite3` class, which sets an authorizer on every connection. A refused backup into a tenant, a redefined built-in collation and `sqlite3_drop_modules` also fail the next statement.
- **Test:** `tests/cases/clients/c_library_ignores_authorizer.py`, and `test_call_without_effect_fails_the_next_statement` in `tests/clients/c_library/limits.py`. `tests/clients/c_library/options.py` compares more inputs with a file.
- **Cost:** with an authorizer, two more requests after a schema change. Bugs 444 and 451 have the rest.
