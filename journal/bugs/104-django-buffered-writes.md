# Bug 104: Django's driver misreported the writes that it buffers

- **Status:** closed, because the driver is [refused](../refused-drivers.md). The workarounds and cases below that served only that driver are deleted.
- **Found by:** a model-run check of the clients.
- **Cases:** `tests/cases/clients/django_save_in_atomic_inserts_nothing.py`,
  `tests/cases/clients/django_conditional_update_reports_one_row.py`,
  `tests/cases/clients/django_caught_error_discards_earlier_writes.py`
- **Symptom:** in `atomic()`, `save()` with a primary key and `loaddata` stored nothing; a conditional `update()` that
  matched nothing returned 1; a caught `IntegrityError` discarded the block's earlier writes.
- **Cause:** `django-libsql-backend` 0.1.3 buffers a transaction's writes, reports success and one row for each, and
  sends them later as one `v1/batch`.
- **Fix:** the manual now prescribes `clients/django`, which runs real transactions. For the old driver, the server
  recognizes its batches (`buffered_writes.rs`) and rolls one back if an UPDATE changed no row, except for the form of
  `on_delete=SET_NULL`. The guard is a plain SQL step, so an owner of the previous release enforces it too. A constraint
  failure among several writes has status 409, which the driver does not map to `IntegrityError`.
  A DELETE of no row is not refused, since every cascade and `clear()` sends such statements, and so the old driver's
  count of deleted rows stays wrong. Refusing all its batches would stop every application that has not switched yet.
- **Tests:** `tests/clients/test_django.py`; `tests/clients/django_client.py` takes both backends through a failover.
- **Cost:** with the old driver, a harmless UPDATE of no row in `atomic()` fails too, and some `IntegrityError`s become
  `DatabaseError`s. The new backend sends one request for each statement, and has no date arithmetic.
