# Bug 75: an interrupted `copy` blocked a name in the recovered cluster

- **Found by:** a model-run check of backup and restore.
- **Cases:** `tests/cases/backup/interrupted_copy_blocks_tenant_name.py`.

## Symptom

Every creation of the name failed with a missing manifest.

## Cause

The round had copied log records before any manifest, which a creation takes for proof of a lost one.

## Fix

A round first writes a tombstone. See [bug 26](026-late-copier.md).

## Tests

`crates/pagefill-storage/tests/storage/copy_faults.rs`: `late_round_never_changes_the_tenants_of_a_recovered_cluster`. Records are now copied after layers, so the case stalls a record's write to stop the round at the same point. It fails on `2c31e40` as before.

## Cost

That of bug 26.
