# Bug 36: a new tenant of a recovered cluster served an earlier tenant's rows

- **Found by:** a model-run check of backup and restore.
- **Cases:** `tests/cases/backup/interrupted_copy_replays_into_new_tenant.py`.

## Symptom

After an interrupted `copy`, a tenant that was imported into the recovered cluster returned rows of the original's tenant of that name.

## Cause

The round had copied log records and no manifest but a tombstone at epoch 0 that held a fork's pin. The new tenant began at epoch 1, and replayed those records.

## Fix

A round first writes a tombstone in the epoch of the copy's coming floor, so a new tenant begins after every copied record. See [bug 26](026-late-copier.md).

## Tests

`crates/pagefill-storage/tests/storage/copy_faults.rs`: `late_round_never_changes_the_tenants_of_a_recovered_cluster`. Records are now copied after layers, so the case stalls a record's write to stop the round at the same point. It fails on `2c31e40` as before.

## Cost

That of bug 26. A copy that `2c31e40` left interrupted is repaired by the next round.
