# Bug 22: `import --follow` activated a tenant from an undone cutover

- **Found by:** a model-run check of migration.
- **Cases:** `tests/cases/migrate/second_follow_activates_stale_replica.py`,
  `tests/cases/migrate/follow_activates_on_undone_cutover.py`.
- **Symptom:** the import exited with 0 and a stale tenant, while the source accepted writes.
- **Cause:** any replica that ended in a fence activated the tenant, and a replica can lag behind an undo.
- **Fix:** the marker has the time of the cutover. A follower accepts only a marker that is later than its own
  start, which covers a replica that delivers an old fence late, and later than the marker that it found at
  its start, which needs no clock. `cutover` replaces an existing fence. A token that the operator carries to
  `cutover` would need no clock at all, but breaks the documented commands.
- **Tests:** `migration::follower_ignores_a_cutover_that_precedes_it`.
- **Cost:** an import that restarts after the cutover needs `cutover` again. If the source's clock is ahead,
  an undone cutover within that offset before the start is accepted if the replica also delivers it late.
