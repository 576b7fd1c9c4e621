# Bug 528: a failed guarded write counts as a change

- **Status:** open. `0059abb1` does not have it.
- **Found by:** a model-run check of the drivers' fixes.
- **Symptom:** on a connection with an authorizer that has created a temporary object, `changes()` and `total_changes()` count the rows of an autocommit write that has failed on a deferred foreign key. On a file they do not. The write reports its error and is rolled back.
- **Cause:** such a write may not take the write lock, so it shares a transaction with [its guard](451-authorizer-misses-schema-change.md). The statement then succeeds, and the `COMMIT` fails.
- **Options:** the server could restore the counters after that failure, but it cannot tell this transaction from an application's, where SQLite keeps them; the request would need a new field. Without the transaction, a concurrent schema change could run a trigger that the authorizer denies, which is worse. Neither has been tried.
- **Test:** `tests/cases/clients/failed_guarded_write_counts_changes.py`, an expected failure.
