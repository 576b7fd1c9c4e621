# A restart kept pages of commits that the bucket lacks

**Found by** a model-run check of pages and disks.

**Cases:** `tests/cases/local_disk/restart_on_copy_keeps_later_pages.py`.

**Symptom.** Servers that started on a disaster-recovery copy with their old disks served half of a transaction that the copy lacked, and wrote it into the next snapshot.

**Cause.** The presence file named the state of the last sync, but the pages and their checksums were up to 5 s ahead of it. An open dropped only the pages that the bucket's log had changed since.

**Fix.** Only a sync writes checksums, and it writes those of the state that it records. The presence file has the digest of each block of them. A page therefore passes after a restart only if it has its contents as of the presence file's mark, whichever bucket, crash or mix of files came between. Emptying the directory when the bucket changes would have missed a bucket that is rolled back in place, and a disk that is copied while its server runs.

**Tests:** `restart_keeps_no_page_of_an_unsynced_commit_that_the_bucket_lacks`, in `crates/pagefill-volume/tests/volume/lost_writes.rs`.

**Cost.** The presence file grows by 5 bytes for each 256 pages. A crash between a sync's checksums and its presence file loses 256 local pages for each block that it had changed; they are fetched again.
