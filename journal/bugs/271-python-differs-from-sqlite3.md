# Bug 271: Python's `libsql` accumulates `rowcount`, and omits `BEGIN` before some writes

- **Status:** closed, because the driver is [refused](../refused-drivers.md). The workarounds and cases below that served only that driver are deleted.
- **Found by:** a model-run check of the clients.
- **Case:** `tests/cases/clients/python_differs_from_sqlite3.py`, also with `--rollback`, as expected failures.
- **Symptom:** on a reused cursor, an `UPDATE` of no row reports 1, which defeats optimistic locking. A `REPLACE`, or an `INSERT` that starts with a comment, survives `rollback()`.
- **Cause:** the package adds each count to the cursor's, and does not recognize those statements as writes. It does the same on a local database.
- **Proof:** the case records the requests with a proxy. They equal those of a correct program that uses a new cursor for each `UPDATE`, or that calls `commit()` instead of `rollback()`.
- **Advice:** use a new cursor for each write, and execute `BEGIN` first, as the case's controls show.
