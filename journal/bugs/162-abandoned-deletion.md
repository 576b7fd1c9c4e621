# Bug 162: an abandoned deletion or restore was applied after a later read

- **Found by:** a model-run check of client histories. I found the second path by reading.
- **Case:** `tests/cases/administration/abandoned_deletion_lands_after_read.py`.
- **Symptom:** a read found the tenant 2.2 s after the server of its `DELETE` had died, and the tenant was deleted seconds later.
- **Cause:** the lease was checked once, and the final seal then waited up to 15 s for an undecided change of group. And a partitioned owner's final seal waits for its revocations, while its peers still confirmed reads. That path covered restores too.
- **Fix:** the lease is checked as the seal begins, under the lock that confirms reads. Before that, the owner suspends its peers' reads as for a [write](033-unknown-outcome-lands-late.md).
- **Elsewhere:** a level change checks its lease with no wait before its seal. `fill/pause` sets its flag before it waits. A late compaction, checkpoint or collection changes no answer.
- **Tests:** `deletion_that_waits_for_a_group_change_ends_with_its_lease` and `standby_does_not_show_the_state_before_its_partitioned_owners_deletion_or_restore`.
- **Cost:** one LAN round trip for each deletion and restore. An owner without peers first replaces its group.
