# Bug 524: an interrupted query still loses temporary tables

- **Status:** fixed. `0059abb1` has both variants.
- **Found by:** a model-run check of the drivers' fixes.
- **Symptom:** after one interrupted query outside a transaction, every statement of a connection with a temporary table fails with `STATE_LOST`.
- **Cause:** only a request that consists of queries [reserves its stream](408-cancelled-read-loses-temporary-table.md). The driver appends `PRAGMA defer_foreign_keys` while that is on, and with an authorizer the C library wraps a query and its guard in `BEGIN` and `COMMIT`.
- **Fix:** reading that pragma counts as a query, and so does a deferred transaction that the request also ends. `COMMIT` and `ROLLBACK` run even after an interrupt, so no destructor has to roll back. A connection that is in a transaction all the same is closed.
- **Test:** `tests/cases/clients/interrupted_query_loses_temporary_table.py`.
