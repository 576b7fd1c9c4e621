# Bug 82: a copy of a copy could not be updated

- **Found by:** a model-run check of backup and restore.
- **Cases:** `tests/cases/backup/copy_of_copy_fails_second_round.py`.

## Symptom

Every changed tenant failed as diverged in the second round.

## Cause

The epoch of a copy's floor gets a new random nonce in each round, which the second copy took for another history.

## Fix

The comparison skips the epochs of intermediate floors, which hold no commit, and uses the original's last epoch. Deriving the nonce from the source's would not have covered existing copies.

## Tests

`crates/pagefill-storage/tests/storage/copy_faults.rs`: `copy_of_a_copy_follows_every_change`.

## Cost

None.
