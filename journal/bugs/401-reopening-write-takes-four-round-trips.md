# Bug 401: a write that reopens a tenant took four round trips

- **Status:** fixed.
- **Found by:** a model-run check of clients' histories.
- **Case:** `tests/cases/replication/reopening_write_takes_four_round_trips.py`.
- **Symptom:** the first write to a closed `bucket` tenant took four store round trips, where the manual says three.
- **Cause:** it read the manifest and then the end of the log, and wrote a seal and then its commit. Only a peer's seal carries a commit, and a closed tenant has no peers.
- **Fix:** the route of a closed tenant has the position after its last seal. A server that knows it reads that slot and the next, and lists the log from there, beside the manifest. If they show no record and the manifest's floor is at that position, the seal follows at once. A `replicated` write now takes two round trips.
- **Tests:** `reopening_write_finds_the_end_of_the_log_while_it_reads_the_manifest` and `reopening_write_does_not_seal_the_slot_of_a_lost_record`.
- **Expected failure,** for a server without the route: `expected_failure_of_bug_401_reopening_write_takes_four_round_trips_after_a_restart`.
- **Cost:** three wasted requests if the route is stale. A server without the route, as after a restart, still takes four round trips, and so does one whose open takes over 500 ms.

Putting the commit in the seal is unsafe. While the log names no owner, any server confirms a read by a free slot, so a read could miss a write whose seal lands later.
