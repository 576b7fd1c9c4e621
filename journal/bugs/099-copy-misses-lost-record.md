# Bug 99: `copy` took a lost record for the end of the log

- **Found by:** a model-run check of the changes to `copy`.
- **Cases:** `tests/cases/backup/copy_misses_lost_record_after_its_end.py`.

## Symptom

The source lost the first record after the copied end. Rounds reported the tenant as unchanged, although later commits existed.

## Cause

`is_current` read only that slot.

## Fix

It lists the log from the last copied record on. Any later record sends the tenant through the full read, which reports the gap.

## Tests

`crates/pagefill-storage/tests/storage/copy_faults.rs`: `lost_record_after_the_copied_end_fails_the_tenant`.

## Cost

An unchanged tenant costs a listing instead of a read, which S3 prices at 12 times as much.
