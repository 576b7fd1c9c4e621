# Bug 91: `copy` stored a damaged large commit for good

- **Found by:** a model-run check of the operator's tools.
- **Cases:** `tests/cases/backup/copy_keeps_corrupt_large_commit.py`.

## Symptom

One corrupt reply during a round left a commit of over 4 MiB damaged in the copy. Every later round and `verify --all` passed, and the undeleted tenant or the restore point was unreadable.

## Cause

The read-back covered only the layers that the manifest lists, and not those that only a log record names. Later rounds skip keys that exist.

## Fix

Layers are copied before records, and a record is written only after the layers of its large commits have been read back. A layer that is damaged or missing in the source fails the tenant.

## Tests

`crates/pagefill-storage/tests/storage/copy_faults.rs`: `large_commit_that_only_the_log_names_is_verified`.

## Cost

Each large commit is read once more, and a tenant's layers and records are no longer copied at the same time. Large commits that `2c31e40` has copied are not read again.
