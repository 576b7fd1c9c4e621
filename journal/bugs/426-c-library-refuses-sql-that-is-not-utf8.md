# Bug 426: the C library refused SQL that is not UTF-8

- **Status:** fixed for the literals and comments of queries and row writes.
- **Found by:** a model-run check of the clients.
- **Symptom:** a Latin-1 literal or comment failed with "the SQL is not UTF-8".
- **Cause:** Hrana's SQL is a JSON string.
- **Fix:** the library sends such a literal as a cast blob without affinity, and masks the bytes of a comment. It still refuses wherever that would show: in a name, a column's name, a definition, a pragma, and a UTF-16 database, in which the cast would give other text. Those need a second form of SQL in the protocol, and a server that keeps SQL as bytes.
- **Cost:** one more request for each such statement, and its script runs one statement at a time.
- **Tests:** `tests/cases/clients/c_library_refuses_sql_that_is_not_utf8.py`, `print_latin1_literals` in `tests/clients/c_library/options.py`, and the refusals in `limits.py`.
