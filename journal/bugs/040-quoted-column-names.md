# 40. A migration stored each new column's name as its value

- **Found by:** a model-run check of the clients.
- **Cases:** `tests/cases/clients/drizzle_migration_writes_column_names.py`
- **Symptom:** `drizzle-kit migrate` succeeded, and the new columns held `'deletedAt'` and `'credit'`.
- **Cause:** its table rebuild selects the new columns from the old table, and SQLite reads an unknown double-quoted
  name as a string.
- **Fix:** `quoted_names.rs` puts such a name in backticks where it is a whole result column of the outermost SELECT
  with a FROM clause, or of RETURNING. Clearing `SQLITE_DBCONFIG_DQS_DML` was rejected: it applies to stored views and
  triggers when they run, and to `name = "ann"`, which released programs may use. Elsewhere SQLite's rule stays.
- **Tests:** `missing_result_column_is_not_a_string` in `crates/pagefill-sql/tests/session/dialect.rs`.
- **Cost:** `SELECT "text" FROM t` fails; a statement with a double quote is tokenized once more.
