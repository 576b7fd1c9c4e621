# Bug 515: after a kill, evicted pages counted as damaged

- **Status:** fixed.
- **Found by:** a model-run check of the operator's tools.
- **Case:** `tests/cases/local_disk/evicted_pages_count_as_damaged.py`.
- **Symptom:** after `kill -9` without a disk fault, servers logged "a local page is damaged" (4,994 times in the case),
  and the counter raised `PagefillCorruptData`. Every read was correct.
- **Cause:** an eviction punches holes at once, and the presence file lists the pages until the next sync, 5 to 30 s
  later. The next run found that they failed their checksums.
- **Fix:** until the scrub of adopted files has ended, a page of zeros is fetched again without a warning or a count.
  A sync before each eviction would add writes to every trim of a standby, and can fail on a full disk.
- **Cost and limits:** one more read of each such page. A disk fault that zeroes a page in that period is repaired and
  not counted. By reading, a kill within a sync, between `store_blocks` and the rename of the presence file, still counts
  one page for each changed block of checksums. That was not reproduced.
