# Bug 346: after `cutover --undo`, the source and the tenant both accepted writes

- **Status:** fixed for the followers of this release.
- **Found by:** a model-run check of the known bugs.
- **Symptom:** that followed an undo with another cluster's store, and a forced one while the follower ran.
- **Cause:** the undo accepted any store that was in use, and `--force` overrode every error.
- **Fix:** a follower registers its token as a cutover record, which `copy` also takes to a recovered cluster. The undo requires that record, with or without `--force`, since nothing else reaches a running follower. `--force` no longer overrides a tenant that exists. `import --cutover` fails if its cutover was undone during its activation.
- **Tests:** `migration::undo_of_a_follower_needs_its_store_even_if_forced`, which also runs the way back from a lost store, and `tests/cases/migration/undo_leaves_source_and_tenant_writable.py`.
- **Cost:** while a follower's store is down, its source stays read-only. One small object for each follower.
- **Limits:** a follower of `0059abb1` registers nothing, so its undo is checked as before. A token's first five digits tell the two apart. A forced undo of `import --cutover` without its store can still leave a tenant, which no import reports as created afterwards.
- **Rejected:** a cluster id in the token, which needs a new stored format and a longer token.
