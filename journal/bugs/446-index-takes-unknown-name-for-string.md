# Bug 446: an index's expression or WHERE took an unknown name for a string

- **Status:** fixed.
- **Found by:** a model-run check of the SQL dialect and the tools.
- **Symptom:** `CREATE UNIQUE INDEX ... WHERE "deleted_at" IS NULL` succeeded on a tenant without the column, and duplicates then committed.
- **Cause:** the check of bug 329 covered only the first token of each indexed term.
- **Fix:** it covers the whole statement. Dumps are exempt (bug 447).
- **Tests:** `tests/cases/sql/index_takes_unknown_name_for_string.py`; `unknown_quoted_name_is_not_a_string` in `crates/pagefill-sql/tests/session/dialect.rs`.
- **Cost:** `WHERE status = "active"` in a new index fails in `shell`, `migrate` and third-party clients, as it does in a query.
