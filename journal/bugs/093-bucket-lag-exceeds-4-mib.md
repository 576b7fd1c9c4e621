# A reachable bucket fell 80 MB behind a replicated tenant

**Found by** a model-run check of the core.

**Cases:** `tests/cases/object_store/bucket_lag_exceeds_4_mib.py`.

**Symptom.** A tenant that wrote faster than its link to the store lost 80 MB of acknowledged rows with its three disks. The manual says 4 MiB.

**Cause.** 4 MiB was only the threshold for sending a record. Nothing slowed a writer before the outage limit of 128 MiB.

**Fix.** A commit is acknowledged only once the bucket lacks at most 4 MiB up to it. The wait ends when the store fails a request or the bucket lease lapses, and after 15 s at the latest. Records are sent at 2 MiB, so that commits go on while one is on its way.

**Tests:** `slow_bucket_lacks_at_most_four_mebibytes_of_acknowledged_commits` in `crates/pagefill-cluster/tests/backpressure.rs`.

**Cost.** A replicated tenant writes at most 4 MiB of pages for each round trip to the store, and a busy one sends twice as many records.

**The count.** It included every version of a page, although a record holds only the last one of each entry. So one request of 2,000 commits to the same row waited for the bucket. It now counts a page once in each entry; the test is `page_that_one_entry_changes_many_times_counts_once_toward_the_lag` in `crates/pagefill-cluster/tests/group_commit.rs`. A page still counts again in each later entry. Counting it once in all would let a tenant that overwrites its rows run 60 s ahead of a slow bucket.
