# Bug 160: Django ended an `atomic()` block silently after its transaction was lost

- **Found by:** a model-run check of the clients.
- **Symptom:** a program caught the `OperationalError` of a lost request inside `atomic()`, as around an inner
  `atomic()`. The outer block then ended without an error, and none of its writes was stored.
- **Cause:** Django ignores the failure of `ROLLBACK TO` and sets `needs_rollback`, as it does when `save()` or
  `update()` fails. The outermost block then rolls back in place of its commit.
- **Fix:** in `pagefill_django`, `needs_rollback` reads as false when the outermost block of a lost or aborted
  transaction ends. Django so tries the commit, which raises `TRANSACTION_ABORTED`. A block that ends with an exception,
  or after its own `set_rollback(True)`, gets no further error. Raising from `rollback()` would not do: Django ignores that error too.
- **Tests:** `test_block_that_has_lost_its_transaction_cannot_end_normally` and
  `test_lost_transaction_adds_no_error_to_a_requested_rollback` in `tests/clients/test_django.py`.
  `test_rollback_after_a_failed_request_releases_the_write_lock` used to expect the silent end.
- **Not a bug:** the backend cuts a column name at `[`, as `sqlite3` does with the `PARSE_COLNAMES` that Django sets.
  `test_column_names_agree_with_the_sqlite_backend` compares the two.
- **Cost:** none.
