# Bug 423: work that writes nothing to the tenant held its write lock

- **Status:** fixed.
- **Found by:** a model-run check of the clients.
- **Symptom:** during a slow `CREATE TEMP TABLE ... AS`, other clients' writes failed after 8 s.
- **Cause:** the lock is taken before any request with a write statement runs.
- **Fix:** a request whose only writes create temporary objects runs without it. A `mode=ro` connection of the C library sends a plain `BEGIN` for `BEGIN IMMEDIATE`.
- **Row writes:** a stream remembers the names of the temporary tables that it has created, and a write to one of them runs without the lock too. A wrong prediction only makes SQLite ask for the lock itself. After the stream has created a trigger, which can write anywhere, every write takes the lock first.
- **Tests:** `tests/cases/clients/temporary_table_takes_write_lock.py`, `only_a_write_to_the_tenant_waits_for_the_write_lock`, `only_writes_to_temporary_tables_without_triggers_need_no_write_lock`.
