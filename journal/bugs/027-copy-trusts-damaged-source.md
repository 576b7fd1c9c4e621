# Bug 27: `copy` took a wiped source's retention, and skipped a lost record

- **Found by:** a model-run check of backup and restore.
- **Cases:** `tests/cases/backup/copy_adopts_retention_of_wiped_source.py`, `tests/cases/backup/copy_skips_lost_record_below_floor.py`.

## Symptom

A server that started on a wiped source wrote the default retention, the copy took it, and the recovered cluster deleted restore points. A record that the source had lost below its floor was skipped for good, with exit status 0.

## Cause

The settings were copied without any check, and records were copied as listed.

## Fix

A longer retention is copied at the start of a round. A shorter one is copied only at the end of a round in which no tenant failed, and only if an operator set it. The listing of records is checked against the epoch ends in the log state, and a gap fails the tenant with the missing key.

## Tests

`crates/pagefill-storage/tests/storage/copy_faults.rs`: `retention_of_a_copy_is_shortened_only_by_an_intact_source`, `lost_record_below_the_floor_fails_the_tenant_until_it_is_back`.

## Cost

While the source lacks a record that the copy has not got, that tenant's copy is not updated, until the record is back or has expired.
