# Bug 528: a failed guarded write counts as a change

- **Status:** fixed. `0059abb1` does not have it.
- **Found by:** a model-run check of the drivers' fixes.
- **Symptom:** on a connection with an authorizer that has created a temporary object, `changes()` and `total_changes()` count the rows of an autocommit write that has failed on a deferred foreign key. On a file they do not. The write reports its error and is rolled back.
- **Cause:** such a write may not take the write lock, so it shares a transaction with [its guard](451-authorizer-misses-schema-change.md). The statement then succeeds, and the `COMMIT` fails.
- **Fix:** the request marks that `COMMIT` with a comment, and the server then sets the counters as SQLite does in autocommit mode. That also keeps `changes()` across a full-text index's writes in the commit. A server of `0059abb1` ignores the comment. After `OR FAIL`, the commit's error replaces the statement's, as on a file. A change of the tenant's schema always has the write lock, so it needs no such transaction.
- **Rejected:** taking the write lock for every guarded write brings back bug 423. Pinning the schema between two statements outside a transaction would replace the transaction, but a pin that outlived its request would cause stale reads.
- **Tests:** `failed_guarded_write_counts_changes.py` and `authorizer_changes_results.py --counters`, in `tests/cases/clients/`.
