# Bug 472: `cutover --undo` accepts the store of a rehearsal

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of the fixes of bugs 285 to 468.
- **Case:** `tests/cases/migration/undo_accepts_rehearsal_store.py`.
- **Symptom:** the operator names a rehearsal cluster's store by mistake. The undo succeeds, and the source and the tenant both accept writes.
- **Cause:** `copy` takes [the follower's token](346-undo-leaves-both-sides-writable.md) to every copy, and a rehearsal looks like a recovery.
- **Possible fix:** mark a token that was copied, and have the undo require `--force` for it.
