# Bug 22: `import --follow` activated a tenant from an undone cutover

- **Cause:** a follower had to decide whether a cutover in a late replica had been undone. Without a record in the store, the bytes
  and times of an undone cutover equal those of a valid one, so no estimate of a clock could decide it.
- **Fix:** each `import --follow` process prints a random token, and `cutover --token` writes it into the marker. A marker with
  that token was written after the process started. The estimate is deleted, and bug 204 with it. The record in the store stays,
  for an undo while that process runs.
- **Tests:** `migration::restarted_follower_ignores_a_cutover_that_was_undone_without_a_record`,
  `cutover_with_an_outdated_token_is_finished_by_the_command_in_the_warning` and `cutover_without_a_valid_token_leaves_the_source_writable`.
  `tests/cases/migration/source_clock_ahead_revives_undone_cutover.py --force --step` fails on `0fdca77`, and passes now.
  `tests/cases/upgrade/follower_finishes_cutover_of_previous_release.py` mixes the two releases.

| Choice | Verdict |
|---|---|
| A token that survives a restart, in the checkpoint or as a flag | Rejected. "Stop the import, undo with `--force`, import again" is this very bug |
| A new token for each process | Chosen. After a restart the follower warns with the command that finishes the cutover; `cutover` replaces a fence with no write between |
| One token for each tenant of `--all` | Rejected: `cutover` takes many files, and a token needs to prove only the order of events |
| An optional `--token` | Rejected. An old script would stop the source's writes for a follower that ignores it. It now exits with 2 and changes nothing |
| A checksum in the token | Chosen, since `cutover` has no store in which to look it up, and a typo would stop the writes |

The token also carries the import's two full-text flags, so that `cutover` can run the import's late checks before it stops the writes (bug 254).
A marker of `0fdca77` has no token, so a follower ignores it; a plain `import` of the replica and the undo treat it as before.
An undo with `--force` while its follower still runs cannot stop that follower, which is why the manual says to stop the import first.

# Earlier fixes, up to `0fdca77`

Their code has been deleted, and with it most of the tests and cases that this part names.

- **Found by:** a model-run check of migration.
- **Cases:** `tests/cases/migration/second_follow_activates_stale_replica.py`,
  `tests/cases/migration/follow_activates_on_undone_cutover.py`.
- **Symptom:** the import exited with 0 and a stale tenant, while the source accepted writes.
- **Cause:** any replica that ended in a fence activated the tenant, and a replica can lag behind an undo.
- **Fix:** the marker has the time of the cutover. A follower accepts only a marker that is later than its own
  start, which covers a replica that delivers an old fence late, and later than the marker that it found at
  its start, which needs no clock. `cutover` replaces an existing fence. A token that the operator carries to
  `cutover` would need no clock at all, but breaks the documented commands.
- **Tests:** `migration::follower_ignores_a_cutover_that_precedes_it`.
- **Cost:** an import that restarts after the cutover needs `cutover` again.

## A source whose clock is ahead

- **Case:** `tests/cases/migration/source_clock_ahead_revives_undone_cutover.py`, also with `--step` and with `--force`. It
  starts and kills a follower first, since an undo refuses a store that nothing has used.
- **Fix:** each `cutover` has a random id, and the undo records it in the store; see bug 23. An undo with `--force` can
  leave no record, and a later import into another store finds none. For those, the two comparisons above remain, and
  the marker must also be later than an estimate of the source's time at the follower's start. The estimate is a lower
  bound, from the headers and upload times of up to 32 files (`4f15659`).
- **Tried:** the estimate alone, which misses a step of the clock. Then the record alone (`44c357b`), which was a
  regression: after `--force`, a clock that was steadily ahead revived the cutover again.
- **Tests:** `migration::imports_reject_each_undone_cutover_whatever_the_clocks_say` for the record. For the estimate, the
  round of `follower_ignores_a_cutover_that_precedes_it` with a late replica and a clock that is ahead.
- **Cost:** a follower's start takes one more listing and up to 32 header reads. It waits up to 2 s before `Following`
  if the estimate is ahead of its own clock.
- **Left open:** without a record, a late replica and a forward step of the clock after its last file still revive the
  cutover. The follower then receives the same bytes at the same times as from a valid cutover. The case shows this with
  `--force --step`, as an expected failure. The estimate is also too low by the shortest upload delay of the sampled
  files, so it misses a cutover that precedes the follower's start by less than that. No case shows this.
- **Considered:** a note of the unrecorded undo in the source. It reaches the follower through the same late replica, after
  the cutover, and the next `cutover` reads it only after the tenant exists. A fix needs `cutover` to name a running
  follower, by a token or through the store, which breaks the released command in every use.
