# Bug 4: the collection of closed tenants deleted a running snapshot

- **Found by:** a model-run check of collection.
- **Cases:** `tests/cases/backup/closed_tenant_collection_deletes_running_snapshot.py`.

## Symptom

A server with no route to an open tenant collected it while the owner uploaded a snapshot. It deleted the snapshot's segments, and the owner then published the layer. `verify` failed, and a new owner could not read the tenant.

## Cause

`collect_closed_tenant` took every unlisted layer of an epoch before `writer_epoch` for abandoned. An owner keeps its jobs when it begins a new epoch, as it does for every change of its group.

## Fix

The collector decides from the manifest alone whether a layer can still be published. It cannot if a manifest has reached it before, if it belongs to an earlier tenant of the name, or if its last txid lies inside a current layer: a merge replaces whole layers, and their boundaries only ever disappear. The owner's own collection knows its running jobs, and is unchanged.

## Tests

`crates/pagefill-storage/tests/storage/deletion.rs`: `collection_by_another_server_spares_a_job_that_outlives_its_epoch`.

## Cost

An abandoned upload that ends at a boundary of the current layers stays until the tenant has an owner again. Servers of `2c31e40` still collect in the old way until they are upgraded.
