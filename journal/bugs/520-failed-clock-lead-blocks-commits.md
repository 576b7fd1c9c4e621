# Bug 520: a failed PUT of a clock lead failed commits

- **Status:** fixed, and in no release.
- **Found by:** a model-run check of the fixes of backups.
- **Symptom:** with hosts 2 minutes ahead of the store and errors below `cluster/`, writes got `OUTCOME_UNKNOWN` although their tenant's prefix was healthy.
- **Cause:** the fix of bug 455 returned that PUT's error for the record.
- **Fix:** the PUT runs in the background, and one record in a minute waits up to 500 ms for it.
- **Cost:** a minute whose lead cannot be stored has no protection from bug 455. Each committing tenant still sends the PUT.
- **Test:** `tests/cases/object_store/failed_clock_lead_blocks_commits.py`.
