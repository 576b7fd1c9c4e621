# Bug 126: a slow bucket falls over 4 MiB behind a `replicated` tenant

- **Found by:** a model-run check of the changes to the cluster.
- **Cases:** `tests/cases/groups/slow_bucket_lags_over_4_mib.py`, an expected failure.
- **Symptom:** With a store that answers 2 s late, the loss of all three disks lost 43 and 51 MB.
- **Cause:** `wait_for_shipping` does not wait while the bucket lease has lapsed, so a slow store counts as an outage.
- **Fix:** open, and not attempted. Proposed: Skip the wait only when the store has answered nothing for some seconds.
