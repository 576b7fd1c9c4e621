# Bug 517: the loss of a router split a keyed pipeline whose repetition was waiting

- **Status:** fixed, and in no release. The wait of reads is open.
- **Found by:** a model-run check of the fixes of restarts.
- **Symptom:** the pipeline's first commit stayed, its other statements got `SQLITE_INTERRUPT`, and the key recorded that response.
- **Cause:** the fix of bug 387 cancelled a run whose first copy had lost its client, although a repetition waited for it.
- **Fix:** a waiting repetition postpones the cancellation.
- **What remains:** the tenant's reads wait for such a pipeline, as they did before bug 387's fix, and fail after 15 s. A read may pass a committed write only if its client still waits, or else it would not settle that write. So it would have to confirm the router of a repetition instead of the write's own. That changes the settlement protocol and its model, and has not been tried.
- **Test:** `tests/cases/clients/router_loss_splits_keyed_pipeline.py`.
- **Expected failure:** `tests/cases/replication/reads_wait_for_keyed_repetition.py`.
