# Bug 535: a state probe let a transaction object autocommit

- **Status:** fixed.
- **Found by:** a model-run check of the drivers' fixes.
- **Symptom:** after a script with `ROLLBACK` or `COMMIT`, an `INSERT` of the same transaction object committed by itself instead of failing with `TRANSACTION_CLOSED`.
- **Cause:** the server recognizes a transaction object of `@libsql/client` by the form of its requests: scripts, and batch steps with `want_rows: true`. The queries with which the proxy and the Knex dialect read settings and temporary objects had other forms, which ended that tracking. The fix of bug 506 added such a query for `defer_foreign_keys`.
- **Fix:** every probe is a batch step with `want_rows: true`. Ignoring queries in the server's tracking was rejected, since it would take more clients for transaction objects.
- **Test:** `tests/cases/clients/state_probe_lets_transaction_autocommit.py`.
