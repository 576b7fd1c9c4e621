# Bug 177: Django's `__time` lookup missed datetimes written by `Now()`

- **Found by:** a model-run check of the clients.
- **Case:** `tests/cases/clients/django_time_lookup.py`.
- **Symptom:** `filter(created__time=row.created.time())` found nothing, and `__time__lt` found the row.
- **Cause:** the backend compared the stored text. `Now()` stores three digits of fraction, and Django's function and
  its parameters have six or none.
- **Fix:** `datetime_cast_time_sql` normalizes the fraction. The other lookups had a like mistake: they applied a
  stored UTC offset unless the value had a fraction, where Django ignores it. All now cut the text after its seconds.
- **Kept difference:** for text with `T` or `Z`, which Django never writes, its functions give NULL and these give the value.
- **Test:** `test_date_lookups_agree_with_the_sqlite_backend` now compares the text of each result too, with other
  fractions, offsets and the years 1 and 9999.
- **Cost:** the SQL of a `__time` lookup is longer; its time was not measured.
