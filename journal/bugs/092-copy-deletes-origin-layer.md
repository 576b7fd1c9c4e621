# Bug 92: `copy` deleted an intact layer when a fork's read-back failed

- **Found by:** a model-run check of the operator's tools.
- **Cases:** `tests/cases/backup/copy_of_fork_deletes_origin_snapshot.py`.

## Symptom

Four corrupt replies during the read-back for a new fork removed the origin's snapshot from the copy. Only the fork was reported.

## Cause

A layer that failed its read-back was deleted so that the next round would copy it again, but the origin's manifest listed it, and the origin counted as unchanged.

## Fix

Such a layer is never deleted. It is overwritten, if the source's layer verifies and two reads of each segment agree, and then read back again.

## Tests

`crates/pagefill-storage/tests/storage/copy_faults.rs`: `failed_read_back_for_a_fork_keeps_the_layer_of_its_origin`.

## Cost

A damaged layer is read three times from the source.
