# Bug 98: `copy` overwrote a layer that it had verified

- **Found by:** a model-run check of the changes to `copy`.
- **Cases:** `tests/cases/backup/fork_overwrites_verified_layer_in_copy.py`.

## Symptom

A tenant and its fork uploaded the same segment in one round. A slow, corrupt reply replaced the verified object, and the round exited with 0.

## Cause

Segments were written without a condition, and a layer is read back once in a round.

## Fix

A segment is created only if it is absent. Only the repair of a layer that has failed its read-back overwrites one.

## Tests

`crates/pagefill-storage/tests/storage/copy_faults.rs`: `late_upload_never_replaces_a_verified_segment`.

## Cost

A segment that two tenants upload at once is read once more.
