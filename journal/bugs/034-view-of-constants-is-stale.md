# Bug 34: a view of constants returned its old rows

- **Found by:** a model-run check against SQLite's source.
- **Cases:** `tests/cases/sql/view_without_tables_returns_old_rows.py`.
- **Symptom:** the rows stayed after the view was replaced or dropped.
- **Cause:** a program that opens no table does not check the schema, so neither the statement cache nor a
  pooled connection's parsed schema was renewed.
- **Fix:** a cached probe checks the schema before each statement whose program may not. If SQLite had to
  prepare the probe again, the statement cache is dropped. Comparing `schema_version` was rejected: a
  rolled-back change and another connection's can share a number.
- **Tests:** `schema_cache::view_of_constants_follows_its_replacement`.
- **Cost:** a read compares the schema version first, which reads page 1 once after each commit (see bug 119).
