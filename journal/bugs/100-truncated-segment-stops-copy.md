# Bug 100: one truncated reply failed a tenant's copy for good

- **Found by:** a model-run check of the changes to `copy`.
- **Cases:** `tests/cases/backup/truncated_segment_stops_copy_for_good.py`.

## Symptom

The short segment was stored, later rounds skipped its key, and every read-back failed with HTTP 416.

## Cause

Only a checksum error led to a repair.

## Fix

Every failure of a read-back but an unavailable store does. A tenant that fails is also collected now, so its merged tails do not pile up.

## Tests

`crates/pagefill-storage/tests/storage/copy_faults.rs`: `truncated_segment_in_the_copy_is_replaced`, `failing_tenant_leaves_no_layer_in_each_round`.

## Cost

None.
