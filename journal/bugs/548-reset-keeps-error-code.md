# Bug 548: the C library kept its error code after the reset of a finished statement

- **Status:** fixed.
- **Found by:** a model-run comparison of the C library with a file.
- **Symptom:** after `sqlite3_reset` or `sqlite3_finalize` of a statement that had returned `SQLITE_DONE`, `sqlite3_extended_errcode` was 101, or the code of a call that had failed since. A file has 0.
- **Cause:** the last step resets the local handle, so the program's own reset had no effect on the connection's code. Only a failure was reported again.
- **Fix:** a statement keeps the outcome of its last step, and the next reset reports a success too.
- **Test:** `tests/cases/clients/c_library_reset_keeps_error_code.py`.
