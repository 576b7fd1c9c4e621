# Bug 415: `pagefill.aio` lacked `execute_insert()` and `execute_fetchall()`

- **Status:** fixed.
- **Found by:** a model-run check of the drivers.
- **Cause:** they were never written.
- **Fix:** both exist. The rowid is that of the statement's own result, so no other task's insertion can replace it.
- **Tests:** `tests/cases/clients/aio_lacks_aiosqlite_methods.py`, `test_execute_insert_returns_the_rowid_of_its_own_task`.
