# An older page passed its older checksum

**Found by** a model-run check of pages and disks.

**Cases:** `tests/cases/local_disk/failed_writeback_serves_stale_page.py`.

**Symptom.** After a failed writeback the owner served the previous version of a page, and the next commit overwrote an acknowledged write.

**Cause.** A page and its checksum were both overwritten in place through the page cache. When the kernel dropped both writes, the old pair matched.

**Fix.** A new checksum stays in memory until a sync has stored it. The file has blocks of 256 checksums, and each block's digest stays in memory for good. So every read is checked against memory, whatever the disk has lost and whether or not it reported an error. A damaged block makes its 256 pages absent at once.

Keeping only the unsynced checksums in memory would depend on `fdatasync` reporting the failure. Keeping all of them would take 30 MB for a tenant of 30 GB; its digests take 117 kB.

Three suspects were settled with it:

- **`sync` skips `fdatasync` when `rename` or `set_len` fails.** It still does, and no read depends on it now.
- **More than 1,024 open tenants.** The file cache closes files with unsynced writes, and the kernel may then forget their error. Reads no longer depend on that error, but the name `database.sqlite` does. A sync now reads its pages back if the file was closed since they were written.
- **`stage_page_batch` and a restore in place.** This was a wrong answer. A peer's batch was compared with the log's head and then applied to the volume's base, and a restore could lie between the two. Txids do not order page versions across a restore, so the volume took a page of the other history. It now requires the same `restored_txid` in both. `Volume::open` had the same gap between two locks of the head, and takes one.

**Tests:** `older_page_with_its_older_checksum_is_never_returned`, `write_that_is_lost_while_the_file_is_closed_fails_the_sync` and `volume_that_has_not_applied_a_restore_in_place_takes_no_page_from_after_it`, in `crates/pagefill-volume/tests/volume/`.

**Cost.** A read of a page also reads 1 KiB of checksums, unless its thread read that block last. These are the ratios to stock SQLite's speed from the `read_speed` example, on 110 MB, with one run each of a dev build on a busy machine:

| | Point read | Range | Scan |
|---|---|---|---|
| Before | 1.22 | 0.83 | 0.82 |
| Without the thread's last block | 0.95 | 0.62 | 0.55 |
| After | 0.96 | 0.77 | 0.82 |

The checksums of the last 5 s of writes are in memory: up to about 10 MB more with 64 tenants that fill. Syncing earlier under such load showed no clear gain, and was not kept.

The presence file is at version 2, so a server fetches its tenants again after the upgrade.
