# Bug 25: `copy` overwrote a good copy with an older source

- **Found by:** a model-run check of backup and restore.
- **Cases:** `tests/cases/backup/copy_overwritten_by_older_source.py`.

## Symptom

The source lost its last records or was restored from a snapshot, and a server then opened the tenant. The next round replaced the copy with the older state, and exited with 0.

## Cause

`is_continuation` compared only epoch nonces and positions, and every takeover raises the position.

## Fix

The source's history must contain the epoch in which the copy ended, with the same nonce, and must end it no earlier in slot and txid. An unchanged tenant's last record is also looked for, so a loss is reported before any server opens the tenant. Records that an interrupted round has left count as copied only if they were written after the source's, since they may be of a history that the source has lost.

## Tests

`crates/pagefill-storage/tests/storage/copy_faults.rs`: `copy_is_kept_when_its_source_has_lost_its_last_records`, `records_of_an_abandoned_history_are_copied_again`.

## Cost

That of [bug 99](099-copy-misses-lost-record.md). If more than 1,024 epochs have begun since the last round, `history` no longer has the evidence, and only the position is compared.
