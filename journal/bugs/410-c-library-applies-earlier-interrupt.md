# Bug 410: an earlier `sqlite3_interrupt` aborted later transactions

- **Status:** fixed.
- **Found by:** a model-run check of the C library against SQLite's API.
- **Symptom:** after an interrupt of an idle connection, each slow `sqlite3_exec` in a transaction failed.
- **Cause:** that path started no local statement, so nothing cleared the flag.
- **Fix:** if the flag is set, it runs one first.
- **Test:** `tests/cases/clients/c_library_applies_earlier_interrupt.py`.
