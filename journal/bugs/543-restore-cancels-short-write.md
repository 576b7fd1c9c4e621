# Bug 543: a restore in place or a deletion cancelled short writes

- **Status:** fixed. It was a regression of the fix of bug 491.
- **Found by:** a model-run check of the operator's tools.
- **Case:** `tests/cases/backup/restore_cancels_short_write.py`.
- **Symptom:** beside an open read transaction, an `INSERT` that had run for 50 ms failed with `SQLITE_INTERRUPT`.
- **Cause:** the grace period of 5 s began with `Handovers::quiesce`, whose wait for open transactions used all of it.
- **Fix:** it begins with the wait for the write lock. A write that is already older is still cancelled at once.
- **Cost:** a drain, deletion or restore can wait for its whole grace period after its wait for transactions.
