# Bug 315: Eloquent reported success for half of a transaction

- **Status:** fixed.
- **Found by:** a model-run check of the connectors.
- **Symptom:** after a reset inside a nested transaction, the outer `transaction()` succeeded with its last row only.
- **Cause:** the failed `ROLLBACK TO` quoted "reset by peer", so Eloquent forgot the transaction, reconnected and skipped the `COMMIT`.
- **Fix:** those of bugs 314 and 305.
- **Test:** `tests/cases/clients/eloquent_commits_part_of_lost_transaction.py`.
