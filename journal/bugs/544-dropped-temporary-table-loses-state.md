# Bug 544: a dropped temporary table still caused `STATE_LOST`

- **Status:** fixed.
- **Found by:** a model-run check of the clients.
- **Case:** `tests/cases/clients/dropped_temporary_table_loses_state.py`.
- **Symptom:** a connection created and dropped a temporary table with `AUTOINCREMENT`, as ActiveRecord's has. After a failover
  or a minute without a request, every statement failed. Knex's `exec()` of such a script failed with `STREAM_STATE_DISCARDED`.
- **Cause:** SQLite keeps `temp.sqlite_sequence` and `temp.sqlite_stat1`, and both probes for temporary objects counted them.
- **Fix:** they skip SQLite's own tables, which describe only tables that are counted themselves.
