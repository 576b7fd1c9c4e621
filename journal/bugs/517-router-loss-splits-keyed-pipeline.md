# Bug 517: the loss of a router split a keyed pipeline whose repetition was waiting

- **Status:** fixed, and in no release.
- **Found by:** a model-run check of the fixes of restarts.
- **Symptom:** the pipeline's first commit stayed, its other statements got `SQLITE_INTERRUPT`, and the key recorded that response.
- **Cause:** the fix of bug 387 cancelled a run whose first copy had lost its client, although a repetition waited for it.
- **Fix:** a waiting repetition postpones the cancellation.
- **Cost:** the tenant's reads wait for such a pipeline, as they did before bug 387's fix.
- **Test:** `tests/cases/clients/router_loss_splits_keyed_pipeline.py`.
