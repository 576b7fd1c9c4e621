# Bug 26: a delayed or replaced `copy` changed what was no longer its own

- **Found by:** a model-run check of backup and restore.
- **Cases:** `tests/cases/backup/copier_overwrites_recovered_tenant.py`, `tests/cases/backup/replaced_copier_deletes_records.py`, `tests/cases/backup/delayed_copier_writes_into_recovered_log.py`.

## Symptom

A delayed `copy` replaced the manifest of a recovered cluster, or wrote the original's records into the log of a tenant that the recovered cluster had created. A replaced `copy` deleted records that its successor had copied.

## Cause

The claim was checked once, before a compare-and-swap that retried on any manifest. A name without a manifest starts at epoch 0, where the original's records go. And the range that a collection in the copy released reached up to the copy's floor, over all the source's future records.

## Fix

No request is assumed to arrive in time.

- Every change of a manifest passes through `update_copied_manifest`, which checks the claim between each read and its compare-and-swap. A server that opens a tenant whose floor `copy` wrote writes the manifest again first (now `Log::open_settled`; see bug 349), which fails any write that is still in flight. Doing that for all tenants when the copy ends was rejected: it would delay the first server by the number of tenants.
- Before a round writes any object of a name that has no active tenant in the copy, it writes a tombstone in the epoch of the coming floor. A tenant that is created there starts after everything that the round can write.
- A collection in the copy deletes only what no later round can need: records before the copied end, and layers that the source has released too.
- The write version is copied by compare-and-swap, under the claim.

## Tests

`crates/pagefill-storage/tests/storage/copy_faults.rs`: `late_round_never_changes_the_tenants_of_a_recovered_cluster`, `server_that_opens_a_copied_tenant_fences_a_delayed_write_of_its_manifest`, `replaced_writer_deletes_nothing_that_its_successor_has_copied`.

## Cost

In a recovered cluster, a tenant's first open takes two more round trips to the store. A tenant's first round takes three more requests.
