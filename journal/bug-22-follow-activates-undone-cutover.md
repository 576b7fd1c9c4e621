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

- **Case:** `tests/cases/migrate/source_clock_ahead_revives_undone_cutover.py`, also with `--step`. It now starts and
  kills a follower first, since an undo refuses a store that nothing has used.
- **Tried:** a lower bound of the source's time, from the headers and upload times of up to 32 files (`4f15659`). It
  is too low by any step of the clock after the last file. The follower then receives the same bytes at the same
  times as from a valid cutover. That code is removed.
- **Fix:** each `cutover` has a random id, and the undo records it in the store; see bug 23. The two comparisons
  above remain, for an undo with `--force` and for a later import into another store, which find no record.
- **Tests:** `migration::imports_reject_each_undone_cutover_whatever_the_clocks_say`. The round of
  `follower_ignores_a_cutover_that_precedes_it` with a late replica and a clock that is ahead moved there.
- **Open:** without a record, a late replica and a clock that is ahead still revive the cutover. The case shows this with
  `--force`, as an expected failure. The removed lower bound covered this variant unless the clock stepped.
- **Considered:** a note of the unrecorded undo in the source. It reaches the follower through the same late replica, after
  the cutover, and the next `cutover` reads it only after the tenant exists. A fix needs `cutover` to name a running
  follower, by a token or through the store, which breaks the released command in every use.
