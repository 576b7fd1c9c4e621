# Bug 467: `sqlite3_interrupt` did not stop `sqlite3_exec` without a callback

- **Status:** fixed.
- **Found by:** a model-run check of the main job.
- **Symptom:** a slow query, or a script inside a transaction, ran until the statement timeout.
- **Cause:** the library sends both as a script, which was never interruptible.
- **Fix:** a script is interruptible if each of its statements would be alone. One that can commit is awaited, because `SQLITE_INTERRUPT` means that nothing was applied. So is one with a pragma or a `BEGIN`, whose effect would be lost with the response.
- **Test:** `tests/cases/clients/c_library_exec_ignores_interrupt.py`.
