# Bug 213: Django ended an `atomic()` block silently after the server had rolled it back

- **Found by:** a model-run check of the clients.
- **Case:** `tests/cases/clients/django_timeout_ends_atomic_silently.py`, also with `--rollback-trigger`.
- **Symptom:** a block caught the error of the transaction timeout or of a `RAISE(ROLLBACK)`, ended normally, and stored nothing.
- **Cause:** the fix of bug 160 needed the code `TRANSACTION_ABORTED`. A timeout has its own code, and so has the statement that aborts a transaction.
- **Fix:** `pagefill_django` no longer reads the state from an error code. When it needs the state after a failed statement, as a block with Django's mark for a rollback ends or as autocommit turns on, it sends `SELECT 1`. Any failure of that means a lost transaction. The backend then refuses the commit itself, so a marked block cannot commit if the query failed for another reason.
- **Tests:** `test_marked_block_commits_nothing_whatever_the_result_of_its_probe`, `test_block_that_has_timed_out_cannot_end_normally` and `test_block_cannot_end_normally_if_its_last_statement_has_aborted_it` in `tests/clients/test_django.py`.
- **Cost:** one more request in those cases. If its response is lost, the write lock stays until the idle timeout, as after any statement.
