# Bug 333: Django's `__regex` matched other rows than on a file

- **Status:** fixed.
- **Found by:** a model-run check of the drivers.
- **Symptom:** `\<b\>`, `[a&&b]`, `[[:alpha:]]` and a `$` before a final newline gave other rows.
- **Cause:** the backend sent Python's patterns to `REGEXP`, which has the syntax of Rust's `regex`.
- **Fix:** the backend parses a pattern with Python's own parser and writes the equivalent one, or refuses it. `REGEXP` is unchanged, so no stored index becomes invalid. A pattern that the database computes cannot be translated, and fails if it has syntax that the two read differently.
- **Word boundaries:** `REGEXP`'s `\b` and `\B` take a combining mark for a word character, and not `²`, and it has no look-around. A `\b` at either end of a pattern, beside a word character, becomes "the text's end or a non-word character", which is exact. With any other, the query fails on a row that has such a character and matches without the boundaries. `\B` no longer matches the empty text. A new server function was rejected, because a stored constraint with it would prevent a rollback.
- **Computed patterns:** the query fails on a row for which `$`, `\w`, `\s`, `\b` or a dotless i could differ.
- **Check:** of 5,000 random patterns on texts of such characters, each run as a string and as an expression, none gave another result than `re.search`; 29% and 51% were refused.
- **Tests:** `tests/cases/sql/django_lookup_differs_from_sqlite.py`; `RegexTest` in `tests/clients/test_django.py`.
