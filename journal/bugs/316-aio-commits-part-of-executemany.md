# Bug 316: `pagefill.aio` committed part of an `executemany()`

- **Status:** fixed.
- **Found by:** a model-run check of the drivers.
- **Symptom:** another task's `commit()` ran after 15,769 of 20,000 rows, and `close()` discarded the rest.
- **Cause:** each chunk of 16 MiB or 1 s took the connection's lock anew.
- **Fix:** the call keeps the lock from its first chunk to its end. Blocking connections do not, as `sqlite3` lets other threads run between rows.
- **Test:** `tests/cases/clients/aio_commit_splits_executemany.py`.
