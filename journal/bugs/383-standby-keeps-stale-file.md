# Bug 383: a standby keeps a whole stale file

- **Status:** fixed.
- **Found by:** a model-run check of missing pages.
- **Case:** `tests/cases/replication/standby_keeps_whole_stale_file.py`.
- **Symptom:** a former owner that returned after a snapshot kept 100% of the tenant on its disk, instead of 5%.
- **Cause:** dropped pages leave the bitmap without a hole being punched, and the trim frees only present pages.
- **Fix:** a second bitmap has the pages that may have disk blocks, which after a restart are all. The trim and the eviction on a full disk count those, and free each that is not present, however it was dropped.
- **Test:** `trim_frees_the_blocks_of_pages_that_a_restart_has_dropped` in `crates/pagefill-volume/tests/volume/disk.rs`.
- **Cost:** one bit of memory for each written page, and two `stat` calls in each trim check of a standby that has dropped pages or has restarted.
