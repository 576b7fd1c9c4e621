# After a large commit, writes were refused and a working disk was declared failed

**Found by** a model-run check of overload.

**Cases:** `tests/cases/overload/write_after_large_commit_is_refused.py`.

**Symptom.** After a commit of 900 MB, writes failed for 3 s, the log reported a disk failure, and the tenant sometimes moved.

**Cause.** A write was refused at once while commits filled three quarters of `--page-memory`. And any checkpoint of over 3 s counted as stalled, whatever its progress.

**Fix.** A write waits for up to 15 s for the checkpoint. One that was queued behind the large commit is repeated, if it begins a stream. A request's own commits do not count against its later statements. A checkpoint writes 1,024 pages at a time, and is stalled only when none of those parts has ended for 3 s.

**Tests:** `writes_that_follow_a_commit_larger_than_the_page_memory_succeed` in `crates/pagefill-cluster/tests/backpressure.rs`, and `long_checkpoint_on_a_working_disk_is_not_skipped` in `crates/pagefill-volume/tests/volume/resources.rs`.

**Cost.** A disk that is slow but working now slows a tenant's writes, where it used to be skipped.
