# Bug 544: a dropped temporary table still caused `STATE_LOST`

- **Status:** fixed, except for a replay with an authorizer.
- **Found by:** a model-run check of the clients.
- **Case:** `tests/cases/clients/dropped_temporary_table_loses_state.py`.
- **Symptom:** a connection created and dropped a temporary table with `AUTOINCREMENT`, as ActiveRecord's has. After a failover
  or a minute without a request, every statement failed. Knex's `exec()` of such a script failed with `STREAM_STATE_DISCARDED`.
- **Cause:** SQLite keeps `temp.sqlite_sequence` and `temp.sqlite_stat1`, and both probes for temporary objects counted them.
- **Fix:** they skip SQLite's own tables, which describe only tables that are counted themselves.
- **Open:** with an authorizer, the C library's read of the schema inside a transaction returns `temp.sqlite_sequence`. A new
  stream lacks that table, so the replay differs, and the transaction gets `STREAM_EXPIRED`, which can be retried. Omitting
  SQLite's own tables from that read was not tried: the copy needs them to compile a statement that names one, which a file
  permits. The expected failure is `tests/cases/clients/queued_reset_hides_dropped_temporary_table.py --authorizer`.
