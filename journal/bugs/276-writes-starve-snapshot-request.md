# Bug 276: sustained writes starve requested and periodic snapshots (fixed)

- **Found by:** a model-run check of the core.
- **Case:** `tests/cases/backup/writes_starve_snapshot_request.py`, also with `--compact`. It depends on the machine's load.
- **Symptom:** `POST snapshot` and `POST compact` did not return in 60 s while four clients each rewrote 500 rows of 1 kB in a loop.
  In virtual time, the snapshot of `--snapshot-interval` starved too.
- **Cause:** all three polled `Compactor::plan`, which refused them while any job ran. The tail jobs of a busy tenant run back to back.
- **Fix:** `Compactor::plan_after_running_jobs` reserves the layers up to the last compacted or claimed txid. It waits only for the jobs
  that already hold them, and merges those layers. New jobs start above the reservation, so tail compaction and writes continue.
  A request's tail counts as compacted once any job has passed its position. A periodic snapshot that lacks disk space retries
  without a reservation, which would hold back the smaller merges.
- **Rejected:** to start no automatic job while a request waits. Writes would stall for the length of a running large merge.
- **Tests:** `continuous_writes_do_not_starve_requested_merges` and `continuous_writes_do_not_starve_periodic_snapshots` in
  `crates/pagefill-cluster/tests/bounded_waits.rs` failed without the fix. `waiting_snapshot_neither_blocks_nor_waits_for_later_tail_jobs`
  in `crates/pagefill-storage/tests/storage/tail.rs` covers the reservation, with a dropped job and a cancelled request.
- **Measured:** with a debug build on a busy machine, the case's snapshot returned in 24 s and its compaction in 18 s, in one run each.
- **Cost:** a periodic snapshot that waits for another snapshot may repeat its work.
- **Not changed:** the snapshot that the size of the change files makes due still starts only while no other merge runs.
