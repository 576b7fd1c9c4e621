# Bug 538: a short delay between two repetitions splits a keyed pipeline

- **Status:** open. No fix has been tried. It is a regression of the fixes of bugs 387 and 537.
- **Found by:** a model-run check of the fixes of restarts.
- **Symptom:** a client times out and repeats a long pipeline under its key, while another client reads. At the second disconnect, the first commit stays, and the key records `SQLITE_INTERRUPT` for the rest.
- **Cause:** by reading, `spawn_stop_timer` counts the time in which a repetition waits, and so stops the run in the first moment without one.
- **Possible fix:** restart that timer while a repetition waits.
- **Test:** `tests/cases/replication/retry_delay_splits_keyed_pipeline.py`, an expected failure.
