# Bug 462: a write with over 32 MiB of rows stays unknown for the whole timeout

- **Status:** open.
- **Found by:** a model-run check of writes.
- **Symptom:** after one lost response, the driver repeats the request until its timeout, and reports `OUTCOME_UNKNOWN`. The write is applied once.
- **Cause:** only one copy of a keyed cursor gets the rows beyond the first chunk. The driver takes the error of the other copies for a fault of the server.
- **Fix:** none yet. The server should mark that answer as final, so that the driver reports at once that the write was applied without its rows.
- **Test:** `tests/cases/clients/large_write_stays_unknown.py`.
