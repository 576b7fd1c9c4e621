# Bug 318: `@libsql/client` autocommitted in a transaction object

- **Status:** fixed.
- **Found by:** a model-run check of suspected bugs.
- **Symptom:** after `transaction.execute("COMMIT")`, the object's statements autocommitted and survived `rollback()`. On a file they fail.
- **Cause:** the client speaks Hrana 2, which cannot make a step depend on an open transaction.
- **Fix:** the server recognizes the object's `BEGIN` by its exact text and `want_rows: false`. If a script, or a batch step that asks for rows, then ends the transaction, later statements fail with `TRANSACTION_CLOSED` until `ROLLBACK` or `BEGIN`. The client's own `COMMIT` has neither form. An `execute` request inside the transaction shows another client, and ends the rule.
- **Test:** `tests/cases/clients/libsql_transaction_autocommits_after_commit.py`, and `transaction_object_refuses_statements_after_its_application_has_ended_the_transaction` in `pagefill-sql`.
