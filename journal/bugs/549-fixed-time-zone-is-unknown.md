# Bug 549: Django's `get_fixed_timezone(330)` was an unknown time zone

- **Status:** fixed.
- **Found by:** a model-run comparison of Django's expressions with those on a file.
- **Symptom:** `Trunc` and `Extract` failed with `unknown time zone +0530` or `-0330`. `+0100` and `+0545` worked.
- **Cause:** the offset is parsed as a time, and `jiff` refuses four digits that could be a month and a day.
- **Fix:** an offset that does not parse is parsed again with the designator `T`. Only errors have become results, so no index changes.
- **Test:** `date_functions_convert_time_zones`.

Django 5.2's own backend reads `+0530` as 530 hours, so a file is no reference here.

## Other differences, which are no bugs

| Expression | File | Tenant | Reason |
|---|---|---|---|
| `LPad` or `RPad` of `abc` to a column's length of -1 | `ab` | Empty | Django refuses a negative constant, so the length is outside its domain. The file's result is a Python slice |
| `Repeat` of the JSON number 12, 3 times | `36` | `121212` | Django's function applies Python's `*` to a number |
| A date plus a duration that is divided, or multiplied by a float | NULL | The date | Django's function takes only an integer for a duration |
