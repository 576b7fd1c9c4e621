# Bug 391: the C library aborted in exit handlers and thread destructors

- **Status:** fixed.
- **Found by:** a model-run check of the connectors.
- **Symptom:** a statement or `sqlite3_close` in an `atexit` handler or a `pthread_key_create` destructor ended the process with SIGABRT.
- **Cause:** glibc had already destroyed the runtime's thread-locals.
- **Fix:** such a call runs on a new thread. So do the destructors of the Rust driver's blocking types.
- **Test:** `tests/cases/clients/c_library_aborts_in_exit_handler.py`, also with `--thread`.
