# Bug 422: Knex's `BEGIN IMMEDIATE` took no lock

- **Status:** fixed.
- **Found by:** a model-run check of the clients.
- **Symptom:** another client committed after it had returned.
- **Cause:** `@libsql/client` sends `BEGIN` with the first statement.
- **Fix:** the dialect runs `SELECT 1` in such a transaction at once. If that fails, no transaction is open.
- **Tests:** `tests/cases/clients/knex_begin_immediate_takes_no_lock.py`.
- **Cost:** one round trip for each `BEGIN IMMEDIATE` or `BEGIN EXCLUSIVE`.
