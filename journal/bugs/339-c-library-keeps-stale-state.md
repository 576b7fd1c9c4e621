# Bug 339: the C library's foreign-key setting and counters were stale

- **Status:** fixed.
- **Found by:** a model-run check of the connectors.
- **Symptom:** `SQLITE_DBCONFIG_ENABLE_FKEY = 1` had no effect after the pragma had turned it off. A script's rowid 0 was reported as the previous rowid. `sqlite3_total_changes` missed FTS5's commit.
- **Cause:** the library's copies followed only its own options, rowids other than 0, and write statements.
- **Fix:** an option takes the value that the client core has read back after a pragma. A missing rowid is 0. The total is read again after any statement of a transaction that has written. A rowid of `sqlite3_set_last_insert_rowid` stays until the next insertion.
- **Test:** `tests/cases/clients/c_library_keeps_stale_connection_state.py`. `tests/clients/c_library/options.py` compares more inputs with a file.
