# Bug 550: a query's `UNAVAILABLE` said that it may have been applied

- **Status:** fixed.
- **Found by:** a model-run check of the core under faults.
- **Symptom:** a query on a stream with state lost its owner, and no server took over. It got `UNAVAILABLE` with "it may or may not have been applied". The code was right.
- **Cause:** the router changes a query's `OUTCOME_UNKNOWN` to `UNAVAILABLE`, and kept the message.
- **Fix:** it removes that clause too. An owner of `0059abb1` sends the same clause.
- **Test:** `tests/cases/replication/failed_query_may_have_been_applied.py`.
