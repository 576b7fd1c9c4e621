# Bug 359: the status and `usage` showed a tenant's values

- **Status:** fixed.
- **Found by:** a model-run check of access control.
- **Symptom:** a read-only admin token read a running schema change with its literals. `usage` listed strings in double quotes.
- **Cause:** the status had the raw SQL for every token, and a statement's shape took each double-quoted token for a name.
- **Fix:** the server that answers a read-only token empties `sql`, so that also covers an owner of the previous release.
  A shape keeps a double-quoted token only where the grammar allows no expression.
- **Rejected:** looking each token up in the schema costs time in every statement, and keeps a value that equals a name.
- **Tests:** `tests/cases/administration/status_shows_sql_values_to_read_only_admin.py`,
  `tests/cases/administration/usage_lists_double_quoted_values.py`, and those of `crates/pagefill-sql/src/statement_shape.rs`.
- **Cost:** an unqualified quoted column, as in `SELECT "id" FROM "t"`, is listed as `?`. A shape takes 0.15 µs instead of 0.12,
  and with eight quoted names 0.38 instead of 0.25.
