# Bug 524: an interrupted query still loses temporary tables

- **Status:** fixed for a pending `defer_foreign_keys`, open with an authorizer. `0059abb1` has both.
- **Found by:** a model-run check of the drivers' fixes.
- **Symptom:** after one interrupted query outside a transaction, every statement of a connection with a temporary table fails with `STATE_LOST`.
- **Cause:** only a request that consists of queries [reserves its stream](408-cancelled-read-loses-temporary-table.md). The driver appends `PRAGMA defer_foreign_keys` while that is on, and with an authorizer the C library wraps a query and its guard in `BEGIN` and `COMMIT`.
- **Fix:** reading that pragma counts as a query.
- **What remains:** an interrupted request with `BEGIN` can leave its transaction open, so the server would have to roll back before it restores the stream. That happens in a destructor, which must not block. This has not been tried.
- **Test:** `tests/cases/clients/interrupted_query_loses_temporary_table.py`; the variant with an authorizer is an expected failure.
