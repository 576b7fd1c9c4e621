# Bug 35: schema pragmas and integrity checks used a pooled connection's caches

- **Found by:** model-run checks of the SQL and page layers.
- **Cases:** `tests/cases/sql/integrity_check_reports_false_corruption.py`,
  `tests/cases/sql/introspection_pragmas_use_stale_schema.py`.
- **Symptom:** `index_list` and `foreign_key_check` returned no rows, and `integrity_check` called an intact
  FTS5 table corrupt.
- **Cause:** these pragmas check the schema only if they find something. FTS5 validates its cached structure
  when a cursor opens, but not in an integrity check.
- **Fix:** the probe of bug 34 runs before every pragma that is no setting. An integrity check first opens a
  cursor on each FTS5 table, in the same snapshot. A new connection would not see an open transaction's
  writes.
- **Tests:** `schema_cache::schema_pragmas_see_another_connections_changes`,
  `schema_cache::integrity_check_sees_another_connections_full_text_changes`.
- **Cost:** one lookup for each FTS5 table in an integrity check.
