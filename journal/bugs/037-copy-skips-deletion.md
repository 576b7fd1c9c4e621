# Bug 37: an acknowledged deletion was not copied

- **Found by:** a model-run check of backup and restore.
- **Cases:** `tests/cases/backup/copy_skips_acknowledged_deletion.py`.

## Symptom

The owner died between a deletion's seal and its tombstone. Rounds succeeded without copying the deletion or the last commits, and the recovered tenant was live with older rows.

## Cause

`copy` took a log that ends in a deletion, under an active manifest, for a change in progress that the next round would see finished.

## Fix

`copy` derives the tombstone from the log, with the function that servers use. It writes nothing to the source. A creation that races the read makes it read again, instead of skipping the tenant.

## Tests

`crates/pagefill-storage/tests/storage/copy_faults.rs`: `deletion_is_copied_before_its_tombstone_exists`.

## Cost

None.
