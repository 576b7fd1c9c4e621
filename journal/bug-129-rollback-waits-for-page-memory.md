# Bug 129: ROLLBACK waits for page memory with the write lock held

- **Found by:** a model-run check of the changes to the cluster.
- **Cases:** `tests/cases/stress/rollback_waits_for_page_memory.py`, an expected failure.
- **Symptom:** Beside another tenant's large transaction, a ROLLBACK took 40 s and other writes got `OVERLOADED`. Dropping such a stream on a worker thread logs a panic. The fix of bug 63 caused this.
- **Cause:** `LiveFile::write` reserves memory for every write, also for the playback of a journal, each time with a new timeout.
- **Fix:** open, and not attempted. Proposed: Reserve only for a page that is not yet written, and keep the first refusal until the transaction ends.
