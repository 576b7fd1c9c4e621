# Bug 523: with an authorizer, a write after large temporary writes can get `SQLITE_BUSY`

- **Status:** fixed. `0059abb1` does not have it.
- **Found by:** a model-run check of the drivers' fixes.
- **Symptom:** with PHP's `SQLite3`, a deferred transaction writes 1.5 MB to a temporary table, another connection commits, and the transaction's first write to the tenant fails. A file and PDO commit.
- **Cause:** the authorizer's copy of the schema and its guard read `main.sqlite_schema`, which takes a snapshot. Since the fix of bug 423 the temporary writes take no write lock, and they exceed the limits of the statement log that would move the transaction to a newer snapshot.
- **Fix:** the library keeps a second copy, of the temporary objects alone. A query, a row write or a `CREATE TEMP` that compiles there to a program without a transaction on `main` cannot depend on the tenant's schema. It is authorized on that copy, and has no guard. A failure that ends a transaction discards both copies, since a rolled-back temporary table can have hidden one of the tenant.
- **Cost:** one more local compilation when a query is prepared and when it runs. With temporary objects, also for a write, and one more request after a schema change or a rollback.
- **Test:** `tests/cases/clients/authorizer_makes_staged_write_conflict.py`.
