# Bug 131: a write waits for a compaction that nobody starts

- **Found by:** a model-run check of the changes to the cluster.
- **Cases:** `tests/cases/overload/write_waits_for_idle_compactor.py`.
- **Symptom:** With `--page-memory 256MiB`, a one-row write to an idle tenant took 11 s. The fix of bug 63 caused this.
- **Cause:** `run_compaction` sleeps until the log advances, and `wait_for_page_memory` holds the write that would advance it.
- **Fix:** That wait wakes the compactor. The case's write took 0.4 s.
- **Tests:** `write_wakes_the_idle_compactor_of_a_tail_that_other_tenants_have_made_too_large` in `crates/pagefill-cluster/tests/backpressure.rs`.
- **Cost:** None.
