# Bug 467: `sqlite3_interrupt` does not stop `sqlite3_exec` without a callback

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of the main job.
- **Case:** `tests/cases/clients/c_library_exec_ignores_interrupt.py`, an expected failure.
- **Symptom:** a slow query, or a script inside a transaction, runs until the statement timeout. `0059abb1` does the same.
- **Cause:** the library sends both as a script, which is never interruptible.
- **Possible fix:** make a script interruptible if it cannot commit.
