# Bug 190: a disk without room for one merge silently stops all of them

- **Found by:** a model-run check of disks.
- **Symptom:** a tenant of 49 MB on a disk of 60 MiB had 110 layers after 90 s of updates. `fill_error`, the log and the metrics showed no cause.
- **Cause:** the planner offered only the snapshot and the largest due merge of change files. The owner dropped both for lack of scratch space or for a disk error, and recorded nothing.
- **Fix:** the owner then plans among the merges that fit the free space or run in memory (`DueLayersWithin`). Past 20 layers it merges whatever fits, even short of a tier. A merge that lacks space sets `fill_error`, logs one warning and counts in `compaction_failures_total`.
- **Limit:** large merges still stop, so the layers still grow with the writes until the disk has room. That load makes layers of about 8 MiB, and a merge in memory takes 16 MiB: it left 72 layers, against 91 without the fix. A larger merge in memory would only move the limit, and take memory that a failed disk needs (bug 191). Evicting pages for the scratch file would make a complete tenant incomplete at each merge, and was not built. `expected_failure_of_bug_190_layers_grow_with_the_writes_without_scratch_space` shows the growth.
- **Tests:** `merge_without_scratch_space_is_reported_and_stops_no_merge_in_memory` in `crates/pagefill-cluster/tests/disk_faults.rs`, and `layers_merge_in_pairs_when_no_tier_fits_in_memory` in `crates/pagefill-storage/tests/storage/tail.rs`.
- **Case:** `tests/cases/local_disk/missing_scratch_space_stops_all_merges.py`. The finder's script allowed 70 layers after the load, and the fix failed it with 79, tail records included. That count follows the machine's write rate. The case keeps the load, and instead requires the three reports, and that five due merges in memory all run: 5 new layers, against 10 without the fix.
- **Cost:** more uploads for merges while space is short. `fill_error` can outlast by 30 s a merge that is no longer due.
