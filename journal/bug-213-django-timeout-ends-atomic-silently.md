# Bug 213: Django ended an `atomic()` block silently after the server had rolled it back

- **Found by:** a model-run check of the clients.
- **Case:** `tests/cases/clients/django_timeout_ends_atomic_silently.py`, also with `--rollback-trigger`.
- **Symptom:** a block caught the error of the transaction timeout or of a `RAISE(ROLLBACK)`, ended normally, and stored nothing.
- **Cause:** the fix of bug 160 needed the code `TRANSACTION_ABORTED`. A timeout has its own code, and so has the statement that aborts a transaction.
- **Fix:** `TRANSACTION_TIMEOUT` counts too. When the outermost block ends with Django's mark for a rollback, `pagefill_django` sends `SELECT 1` to learn the state.
- **Tests:** `test_block_that_has_timed_out_cannot_end_normally` and `test_block_cannot_end_normally_if_its_last_statement_has_aborted_it` in `tests/clients/test_django.py`.
- **Cost:** one more request for such a block.
