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

## A race in the case

The case once failed with `os error 11` at 24 MiB. It set `RLIMIT_DATA` to 1 GiB after it had started `copy`. Without a limit, mimalloc reserves 1 GiB of addresses at the start, so a limit that came later was already exceeded, and no thread stack could be mapped.

| The limit is set | Runs with one small tenant that failed |
|---|---|
| Before `exec` | 0 of 40 |
| After `exec`, before the reservation | 0 of 23 |
| After the reservation | 47 of 47, 20 of them with `error: Resource temporarily unavailable (os error 11)` |

The case now sets the same limit before `exec`. It still fails on `2c31e40`, at a peak of 752 MiB.
