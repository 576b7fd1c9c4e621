# Bug 126: a slow bucket falls over 4 MiB behind a `replicated` tenant

- **Found by:** a model-run check of the changes to the cluster.
- **Cases:** `tests/cases/groups/slow_bucket_lags_over_4_mib.py`.
- **Symptom:** With a store that answers 2 s late, the loss of all three disks lost 43 and 51 MB.
- **Cause:** `wait_for_shipping` does not wait while the bucket lease has lapsed, so a slow store counts as an outage.
- **Fix:** the wait ends only for an outage: the store has failed every request for 2 s, has answered none for 8 s, or has failed the record's upload. Three other paths also acknowledged early. After the wait's timeout, now 60 s, the result is `OUTCOME_UNKNOWN`. An owner that steps down leaves the response to its successor. A replayed response waits too.
- **Tests:** `slow_bucket_lacks_at_most_four_mebibytes_of_acknowledged_commits` and `commit_waits_for_a_large_record_that_takes_longer_than_the_durability_timeout` in `crates/pagefill-cluster/tests/backpressure.rs`.
- **Cost:** at the start of an outage, a tenant that is 4 MiB ahead pauses for up to 8 s, not 1.8 s.
