# Bug 329: `migrate` and Drizzle stored a column's name as its value

- **Status:** fixed.
- **Found by:** a model-run check of the command-line tools, and one of the connectors.
- **Symptom:** on a tenant without the column, `"amount"` was the string `amount` in subqueries, aggregates and every statement of `migrate`.
- **Cause:** the fix of [bug 40](040-quoted-column-names.md) covered only whole result columns, and only clients without `x-pagefill-client`.
- **Fix:** `lexer/quoted_names.rs` puts every double-quoted token of a query or row write in backticks. A comment marks each, so that a column that is named after its expression gets its original name back. `CREATE TABLE AS` and `CREATE INDEX` store their text, so an `EXPLAIN` of the requoted form precedes them. `shell` and `migrate` do this themselves, which needs no change of the protocol and works on older servers.
- **Rejected:** `SQLITE_DBCONFIG_DQS_DML` also breaks stored views and triggers, and each change of it expires the programs of a pooled connection. Views, triggers and constraints stay unchecked, because dumps of older schemas have such strings.
- **Tests:** `tests/cases/sql/migrate_stores_column_names.py`, `tests/cases/sql/drizzle_returns_column_names_as_values.py`; `unknown_quoted_name_is_not_a_string` in `crates/pagefill-sql/tests/session/dialect.rs`.
- **Cost:** requoting a Drizzle query of five columns takes 0.23 µs, against 0.27 µs before. `name = "ann"` fails in those clients, as it does in libSQL. So does a query that refers to a subquery's unnamed column by an expression with double quotes.
