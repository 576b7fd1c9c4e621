# Bug 314: ActiveRecord committed a credit without its debit

- **Status:** fixed.
- **Found by:** a model-run check of the connectors.
- **Symptom:** a program rescued the error of a nested transaction, after a conflict or a failed replay. The rest of the outer block autocommitted.
- **Cause:** `ROLLBACK TO` failed in a lost transaction, so ActiveRecord discarded the connection and continued on a new one.
- **Fix:** `ROLLBACK TO` succeeds without effect in a lost transaction, which stays lost. That holds in the client core, also if that statement is the one that finds the loss, and on the server: in an aborted transaction, on an expired HTTP stream and on a failed WebSocket stream. A script may begin with the `ROLLBACK` that ends a lost transaction.
- **Test:** `tests/cases/clients/active_record_commits_part_of_lost_transaction.py`, and `rollback_to_a_savepoint_succeeds_in_a_lost_transaction_which_stays_lost` in `pagefill-sql` and among the driver's tests.
