# Bug 166: after `BEGIN; SELECT 1`, a new column did not exist

- **Found by:** a model-run check of the SQL fixes. It is a regression of the fix of bug 127.
- **Symptom:** after `BEGIN; SELECT 1`, a statement that used a column which another stream had just added failed with `SQLITE_ERROR`. In SQLite it succeeds, as that query takes no snapshot.
- **Cause:** every query pinned the transaction's schema, since it might have read a view of constants.
- **Fix:** a query without `FROM`, `IN` or `EXPLAIN` can name no table or view, and pins nothing, also when it is described.
- **Tests:** `query_that_names_no_table_pins_no_schema` in pagefill-sqlite's `dependency`.
- **Cost:** none. A query of only a temporary table, a common table expression or a table-valued function still pins the schema, unlike in SQLite. The transaction then sees one consistent, older state, and succeeds if it is repeated.
