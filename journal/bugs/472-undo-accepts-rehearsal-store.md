# Bug 472: `cutover --undo` accepted the store of a rehearsal

- **Status:** fixed.
- **Found by:** a model-run check of the fixes of bugs 285 to 468.
- **Symptom:** the operator named a rehearsal cluster's store by mistake. The undo succeeded, and the source and the tenant both accepted writes.
- **Cause:** `copy` takes [the follower's token](346-undo-leaves-both-sides-writable.md) to every copy, and a rehearsal looks like a recovery.
- **Fix:** a follower also writes `followers/ID`, which `copy` omits. With the token alone, the undo still refuses an existing tenant, and otherwise needs `--force`.
- **Tests:** `migration::undo_with_a_copy_of_the_followers_store_needs_force`, and `tests/cases/migration/undo_accepts_rehearsal_store.py`.
- **Cost:** one PUT for each follower, and one GET for each undo. After a real recovery the undo needs `--force`, as it already did after `import --cutover`.
- **Rejected:** a mark that `copy` sets in the record. The `copy` of an earlier release would not set it.
