# Bug 411: one row dated 9999-12-31 failed Django's date lookups

- **Status:** fixed.
- **Found by:** a model-run check of applications.
- **Symptom:** every query that converted that row to another time zone failed.
- **Cause:** `jiff`'s timestamps end on 9999-12-30.
- **Fix:** a value of the year 9999 is converted 400 years earlier, where dates and daylight saving rules are the same.
- **Tests:** `tests/cases/clients/django_time_zone_fails_on_last_date.py`; `date_functions_convert_time_zones` in `crates/pagefill-functions/tests/functions.rs`.
