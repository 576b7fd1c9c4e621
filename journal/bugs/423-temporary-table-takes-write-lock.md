# Bug 423: work that writes nothing to the tenant holds its write lock

- **Status:** partly fixed.
- **Found by:** a model-run check of the clients.
- **Symptom:** during a slow `CREATE TEMP TABLE ... AS`, other clients' writes failed after 8 s.
- **Cause:** the lock is taken before any request with a write statement runs.
- **Fix:** a request whose only writes create temporary objects runs without it. A `mode=ro` connection of the C library sends a plain `BEGIN` for `BEGIN IMMEDIATE`.
- **Open:** a row write to a temporary table, whose text does not show that it leaves the tenant alone. No fix of that was tried.
- **Tests:** `tests/cases/clients/temporary_table_takes_write_lock.py`; `--insert` is an expected failure.
