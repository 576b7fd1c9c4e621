# Bug 147: the Django backend neither checked integers nor converted columns

- **Found by:** a model-run check of the clients.
- **Cases:** `tests/cases/clients/django_integer_overflow_discards_transaction.py`, `tests/cases/clients/django_cursor_skips_converters.py`.
- **Symptom:** an integer of over 64 bits in a nested `atomic()` rolled the outer block back without an error. A cursor returned dates as strings and booleans as integers.
- **Cause:** the server refused the whole request, so the backend dropped its stream, and Django rolls back silently after a failed `ROLLBACK TO`. The backend ignored declared types.
- **Fix:** `encode_value` raises `OverflowError` before any request, and cursors apply the converters of `sqlite3`.
  Django still rolls the outer block back if the program catches a failed request inside it; docs/orms.md says so.
- **Tests:** `test_integer_overflow_keeps_the_outer_transaction` and `test_cursor_applies_the_converters_of_declared_types` in `tests/clients/test_django.py`.
- **Cost:** none.
