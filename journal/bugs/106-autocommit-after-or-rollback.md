# Bug 106: Statements after `INSERT OR ROLLBACK` autocommitted

- **Found by:** a model-run check of the clients.
- **Cases:** `tests/cases/clients/or_rollback_autocommits_rest_of_transaction.py`.
- **Symptom:** the next statement of an `@libsql/client` transaction committed by itself.
- **Cause:** the clause was exempt from `TRANSACTION_ABORTED`, as the client had asked for the rollback. But
  the client's library does not notice it.
- **Fix:** it aborts the transaction like any other rollback. A BEGIN also ends that state, so a program that
  starts again without ROLLBACK keeps working. Django's `atomic()` cannot be covered: its driver sends each
  part as a complete `BEGIN` to `COMMIT` batch, which nothing distinguishes from a whole transaction.
- **Tests:** `transaction::rollback_clause_refuses_statements_until_begin_or_rollback`.
- **Cost:** a program that goes on in autocommit mode must send ROLLBACK first.
