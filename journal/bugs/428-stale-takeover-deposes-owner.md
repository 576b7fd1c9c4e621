# Bug 428: a server that was cut off deposes a healthy owner when the partition ends

- **Status:** fixed.
- **Found by:** a model-run check of the core.
- **Case:** `tests/cases/replication/stale_takeover_stops_healthy_group.py`.
- **Symptom:** a server outside a `replicated` group got one request while it was cut off. When its links returned, it took the tenant over. In a store outage, that stopped the tenant.
- **Cause:** its request fails, but its candidacy stays, and repeats `Fence` without checking the owner or the store again.
- **Fix:** a candidate that has no member's entries sends `Fence` only to a member that has just answered a ping, so no connection holds one. After 400 ms it also pings the owner and the standby again, and closes its replica if either works. The machine sees only a failed call and `Closed`, which the model has already.
- **Test:** `server_that_was_cut_off_leaves_a_replicated_group_alone_when_the_partition_ends` in `crates/pagefill-cluster/tests/cluster/detection.rs`.
- **Cost:** a takeover by a server outside the group takes one more round trip. If it reaches only the witness, and only after 400 ms, it waits 3.4 s for the other two. If the witness's link returns more than that before theirs, the takeover still happens.
- **Expected failure,** for that last order: `expected_failure_of_bug_428_server_that_reaches_only_the_witness_deposes_the_owner`.
