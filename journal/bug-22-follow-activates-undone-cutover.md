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
- **Cost:** an import that restarts after the cutover needs `cutover` again.

## A source whose clock is ahead

- **Case:** `tests/cases/migrate/source_clock_ahead_revives_undone_cutover.py`; with `--step` an expected failure.
- **Fix:** an LTX header has the source's time, and the replica records when it stored the file. From up to 32
  files the follower computes a lower bound of the source's time at its own start (`source_clock.rs`).
- **Tests:** the third round of `migration::follower_ignores_a_cutover_that_precedes_it`.
- **Cost:** one listing, 32 small reads and up to 2 s before `Following`. After the source's clock is set back,
  its older files can make a follower ignore valid cutovers for the length of that step.
- **Open:** the bound is too low by the shortest upload delay, and by any step of the clock after the last file.
  The follower then receives the same bytes at the same times as from a valid cutover, so only a token from the
  follower to `cutover` could tell them apart.
