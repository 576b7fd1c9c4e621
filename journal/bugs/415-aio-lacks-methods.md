# Bug 415: `pagefill.aio` lacks `execute_insert()` and `execute_fetchall()`

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of the drivers.
- **Case:** `tests/cases/clients/aio_lacks_aiosqlite_methods.py`.
- **Cause:** they were never written.
