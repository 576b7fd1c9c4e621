# Bug 502: a stalled data disk blocked merges, `checkpoint` and shutdown

- **Status:** fixed, with the limits below.
- **Found by:** reading, as the remainder of [bug 66](066-stalled-disk-blocks-reads.md).
- **Cause:** each waited for the disk, or for the lock of a stalled write, without a timeout. Two stalled merges also held the permits that large merges in memory need.
- **Fix:** a merge that cannot get the lock in 500 ms reads those pages from the bucket. While a merge uses a scratch file, its disk is probed every 2 s. It is dropped once a probe has run for 10 s, and none starts until that probe ends. `checkpoint` fails after 30 s, and a closure skips its sync after 5 s, in which no write of the tenant and no sync of the server has ended. A fixed timeout would skip the syncs of thousands of tenants that only queue for a healthy disk.
- **Tests:** `merge_on_a_stalled_disk_fails_and_stops_no_merge_in_memory`, `stalled_write_fails_a_full_checkpoint_and_blocks_no_closure`.
- **Cost:** one small file every 2 s of a large merge.
- **Limits:** the kernel ends a process only once its stalled calls have returned, so a server that has shut down stays listed until then. A read of a local page from a disk whose reads stall still waits for it.
- **Expected failure:** `tests/cases/local_disk/stalled_reads_block_local_pages.py`.
