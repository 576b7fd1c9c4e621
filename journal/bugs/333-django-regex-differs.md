# Bug 333: Django's `__regex` matched other rows than on a file

- **Status:** fixed.
- **Found by:** a model-run check of the drivers.
- **Symptom:** `\<b\>`, `[a&&b]`, `[[:alpha:]]` and a `$` before a final newline gave other rows.
- **Cause:** the backend sent Python's patterns to `REGEXP`, which has the syntax of Rust's `regex`.
- **Fix:** the backend parses a pattern with Python's own parser and writes the equivalent one, or refuses it. `REGEXP` is unchanged, so no stored index becomes invalid. A pattern that the database computes cannot be translated, and fails if it has syntax that the two read differently.
- **Remaining differences:** `REGEXP`'s `\b` and `\B` take a combining mark for a word character, and not `²`. Its `\B` matches the empty text. A computed pattern has `REGEXP`'s `$`, `\w` and `\s`. Both would need look-around.
- **Tests:** `tests/cases/sql/django_lookup_differs_from_sqlite.py`; `RegexTest` in `tests/clients/test_django.py`.
