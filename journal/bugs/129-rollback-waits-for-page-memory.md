# Bug 129: ROLLBACK waits for page memory with the write lock held

- **Found by:** a model-run check of the changes to the cluster.
- **Cases:** `tests/cases/overload/rollback_waits_for_page_memory.py`.
- **Symptom:** Beside another tenant's large transaction, a ROLLBACK took 40 s and other writes got `OVERLOADED`. Dropping such a stream on a worker thread logs a panic. The fix of bug 63 caused this.
- **Cause:** `LiveFile::write` reserves memory for every write, also for the playback of a journal, each time with a new timeout.
- **Fix:** A rollback writes only pages that the transaction holds already, or that equal the snapshot's. The first need no reservation, and under pressure the second are dropped. Also, the first transaction to pass the budget kept the right to grow, even if it was small and idle. A larger one now takes that right over.
- **Tests:** `rollback_does_not_wait_for_page_memory` and `larger_transaction_grows_although_a_small_one_has_passed_the_page_memory_first` in `crates/pagefill-sqlite/tests/run_ahead/limits.rs`.
- **Cost:** One local page read before each wait.
