# Bug 462: a write with over 32 MiB of rows stayed unknown for the whole timeout

- **Status:** fixed.
- **Found by:** a model-run check of writes.
- **Symptom:** after one lost response, the driver repeats the request until its timeout, and reports `OUTCOME_UNKNOWN`. The write is applied once.
- **Cause:** only one copy of a keyed cursor gets the rows beyond the first chunk. The driver takes the error of the other copies for a fault of the server.
- **Fix:** that error has the header `Pagefill-Final`, as has that of any record without a response. Drivers, the proxy and Knex then report at once that the write has committed without its results. The code stays `OUTCOME_UNKNOWN`, since every other means that nothing was applied.
- **Test:** `tests/cases/clients/large_write_stays_unknown.py`.
