# Bug 126: a slow bucket falls over 4 MiB behind a `replicated` tenant

- **Found by:** a model-run check of the changes to the cluster.
- **Cases:** `tests/cases/object_store/slow_bucket_lags_over_4_mib.py`.
- **Symptom:** With a store that answers 2 s late, the loss of all three disks lost 43 and 51 MB.
- **Cause:** `wait_for_shipping` does not wait while the bucket lease has lapsed, so a slow store counts as an outage.
- **Fix:** the wait ends only for an outage: the store has failed every request for 2 s, has answered none for 8 s, or has failed the record's upload. Three other paths also acknowledged early. After the wait's timeout, now 60 s, the result is `OUTCOME_UNKNOWN`. An owner that steps down leaves the response to its successor. A replayed response waits too.
- **Tests:** `slow_bucket_lacks_at_most_four_mebibytes_of_acknowledged_commits` and `commit_waits_for_a_large_record_that_takes_longer_than_the_durability_timeout` in `crates/pagefill-cluster/tests/backpressure.rs`.
- **Cost:** at the start of an outage, a tenant that is 4 MiB ahead pauses for up to 8 s, not 1.8 s.

## A saturated link

- **Found by:** a model-run check of that fix.
- **Case:** `tests/cases/object_store/saturated_link_counts_as_outage.py`.
- **Symptom:** with a link of 1 MB/s and 8 writers of 1 MB rows, 119 of 134 acknowledged rows were lost with the three disks.
- **Cause:** the first guess, 8 s of silence, was wrong: listings were answered throughout. A log record's timeout allowed only for its own bytes, and its hedges alone could fill the link. So records timed out, and any failed upload ended the wait.
- **Fix:** a timeout no longer ends the wait. Beside a whole outage, only 8 s of errors for all of the tenant's writes do. The bytes of a download count as an answer. Every upload of over 64 KiB has the timeout and the hedges of a bulk upload, which allow for all bytes on the link. The case now loses 1 to 4 of 17 to 21 rows, and no write fails.
- **Tests:** `uploads_that_time_out_while_the_store_answers_reads_do_not_lift_the_bound_on_the_lag` in the same file, and the last three of `crates/pagefill-store/tests/scheduling/slow_link.rs`.
- **Cost:** if the store answers reads and leaves writes unanswered, a tenant stops at 4 MiB instead of 128 MiB. The intervals between the hedges of a large upload grow. Their effect on the latency of large commits was not measured.
- **Limit:** three writers of 6 MB rows on that link got one acknowledgement in 80 s. Their uploads finish, but take longer than the 15 s that a commit may, so the writes end in `OUTCOME_UNKNOWN` or are refused, and the tenant changes its owner. No acknowledged row was lost.
