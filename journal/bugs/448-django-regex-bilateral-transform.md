# Bug 448: Django's `__regex` ignored bilateral transforms

- **Status:** fixed.
- **Found by:** a model-run check of the SQL dialect and the tools.
- **Symptom:** `name__upper__regex="^doe"` missed "Doe". Also, every `$` before a required part of the pattern, as in `(^| |$)b`, was refused.
- **Cause:** the fix of bug 333 sent a string pattern without its transforms, and translated only a final `$`.
- **Fix:** a pattern with a bilateral transform is a computed one. For each `$`, the backend works out whether the rest of the pattern can match before a final newline, and writes `$` if it never does, or `\n?$` if it always does and also matches at the end. Of 6,000 random patterns dense in anchors, the 5,525 that were translated matched the same texts as their originals, with Python's engine running both.
- **Remaining differences:** a `$` is still refused before an anchor such as `\b`, or before a last character that can be a newline, as in `a$\s`. `REGEXP` has no look-ahead.
- **Tests:** `tests/cases/sql/django_regex_ignores_bilateral_transform.py`; `RegexTest` in `tests/clients/test_django.py`.
