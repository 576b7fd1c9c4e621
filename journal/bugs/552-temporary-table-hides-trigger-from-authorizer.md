# Bug 552: a temporary table hid a temporary trigger from the authorizer

- **Status:** fixed.
- **Found by:** a model-run check of the authorizer's fixes.
- **Symptom:** after `CREATE TEMP TRIGGER ... ON users` and `CREATE TEMP TABLE users`, `INSERT INTO main.users` ran the trigger's denied `DELETE`.
- **Cause:** the C library's copy of the schema created all temporary tables before the temporary triggers, so the copy's trigger was on `temp.users`.
- **Fix:** a temporary trigger precedes the temporary tables, unless an earlier one has its table's name. SQLite resolves the name in the same way when it loads the schema.
- **Test:** `tests/cases/clients/authorizer_misses_hidden_actions.py`.
