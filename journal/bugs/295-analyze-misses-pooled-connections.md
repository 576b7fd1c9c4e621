# Bug 295: `ANALYZE` reached only one pooled connection

- **Status:** fixed.
- **Found by:** a model-run check of differences from stock SQLite.
- **Symptom:** most new streams kept the old plans until a schema change.
- **Cause:** SQLite reads the statistics with the schema, and `ANALYZE` leaves the schema version alone.
- **Fix:** the authorizer notes `ANALYZE`, also within `PRAGMA optimize`, and writes to `sqlite_stat1` and `sqlite_stat4`. The file then increments the version in the same commit, which reaches standbys and older servers too.
- **Test:** `new_statistics_reach_every_connection`, and `tests/cases/sql/analyze_misses_pooled_connections.py`.
- **Cost:** each connection parses the schema again, and `PRAGMA schema_version` rises where it would not on a file.
