# Bug 233: a failed schema change left Django inside its `atomic()`

- **Found by:** a model-run check of recent fixes.
- **Case:** `tests/cases/clients/django_schema_editor_stays_in_atomic.py`, also with `--timeout`.
- **Symptom:** after a schema change had exceeded the statement timeout, the thread's next write returned success and was
  lost. After that or a failover, its later requests raised `TransactionManagementError`.
- **Cause:** Django's schema editor checks foreign keys and runs its deferred SQL before it exits its `atomic()`, without `finally`.
- **Fix:** if either raises, `pagefill_django` exits the block with that exception, which rolls the change back.
- **Tests:** `test_failed_end_of_a_schema_change_rolls_it_back_and_leaves_atomic` and
  `test_write_after_a_schema_change_with_an_orphan_is_stored` in `tests/clients/test_django.py`. Each fails without the fix.
- **Cost:** one `ROLLBACK`.
