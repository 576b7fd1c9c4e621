# Bug 538: a short delay between two repetitions splits a keyed pipeline

- **Status:** fixed, and in no release.
- **Found by:** a model-run check of the fixes of restarts.
- **Symptom:** a client times out and repeats a long pipeline under its key, while another client reads. At the second disconnect, the first commit stays, and the key records `SQLITE_INTERRUPT` for the rest.
- **Cause:** `spawn_stop_timer` counted the time in which a repetition waited, and so stopped the run in the first moment without one.
- **Fix:** each repetition [protects the run](../lost-clients.md) for its own timeout after its wait.
- **Tests:** `repetition_protects_a_run_for_its_own_timeout_after_its_wait`, `tests/cases/replication/retry_delay_splits_keyed_pipeline.py`.
