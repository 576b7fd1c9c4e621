# Bug 429: the C library retained the text of finalized statements

- **Status:** fixed.
- **Found by:** a model-run check of the clients.
- **Symptom:** 300 finalized statements of 1 MiB grew the process by 307 MiB.
- **Cause:** the cache of descriptions limited only their number.
- **Fix:** it takes only texts of up to 16 KiB. The process now grows by 10 MiB.
- **Test:** `tests/cases/clients/c_library_retains_finalized_sql.py`.
