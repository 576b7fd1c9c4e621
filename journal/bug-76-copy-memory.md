# Bug 76: `copy` held whole log histories in memory

- **Found by:** a model-run check of backup and restore.
- **Cases:** `tests/cases/backup/copy_memory_grows_with_history.py`.

## Symptom

With a slow destination, `copy` held 1.6 GB of records at once, and aborted under a memory limit.

## Cause

Records took no permit, so up to 128 of each of 256 tenants were in flight.

## Fix

A record takes its listed size from one budget of 128 MiB before it is read.

## Tests

`crates/pagefill-storage/tests/storage/copy_faults.rs`: `records_in_flight_are_bounded_in_bytes`.

## Cost

A round copies at most 128 MiB of records in one round trip.
