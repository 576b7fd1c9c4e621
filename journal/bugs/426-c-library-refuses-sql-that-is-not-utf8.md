# Bug 426: the C library refuses SQL that is not UTF-8

- **Status:** open.
- **Found by:** a model-run check of the clients.
- **Symptom:** a Latin-1 literal or comment fails with "the SQL is not UTF-8". Nothing is applied, and bound parameters work.
- **Cause:** Hrana's SQL is a JSON string.
- **Fix:** none; the library's README lists the difference. Replacing a literal by a cast blob would store other text in a UTF-16 database, and a definition cannot have one. The protocol needs a second form for SQL, as it has for values.
- **Test:** `tests/cases/clients/c_library_refuses_sql_that_is_not_utf8.py` is an expected failure.
