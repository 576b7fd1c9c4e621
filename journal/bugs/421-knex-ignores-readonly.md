# Bug 421: Knex ignored `options.readonly`

- **Status:** fixed.
- **Found by:** a model-run check of the clients.
- **Symptom:** a `DELETE` succeeded on such a connection.
- **Cause:** the dialect did not read the option.
- **Fix:** each stream begins with `PRAGMA query_only = ON`, and a pragma that turns it off is refused (bug 452).
- **Tests:** `tests/cases/clients/knex_ignores_readonly_option.py`.
