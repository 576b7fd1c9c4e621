# Bug 204: a past clock error made `import --follow` ignore valid cutovers (narrowed)

- **Found by:** a model-run check of recent fixes. No release has it.
- **Case:** `tests/cases/migrate/past_clock_error_blocks_cutover.py --short`. Without the flag it is an expected failure.
- **Symptom:** the replica's store ran an hour behind for Litestream's first files. The follower printed `Following`, and
  then ignored each cutover with a warning, also after a restart. The source stayed read-only, and nothing was lost.
- **Cause:** the estimate of the source's time, from bug 22's fix, is the maximum over files of the whole replica, so one
  old file decides. The follower waited at most 2 s for the source's clock to pass it.
- **Fix:** the bound stays, so the follower accepts the same cutovers as before. `Following` waits for as long as the
  bound exceeds both the follower's clock and the estimate from the last file of level 0. The follower polls meanwhile,
  which keeps its reservation, and accepts a cutover that is past the bound.
- **Considered:** a lower bound, from recent files only. The case's files are also those of a source that is steadily
  an hour ahead, and whose uploads have come to lag by an hour. A cutover that then arrives may have been undone with
  `--force`. So any rule that accepts it without the delay widens bug 22. The narrowest such rule needs several seconds
  of recent files that all agree with the follower's clock, and would lose commits only if a constant lag equals the
  clock's lead. It was not built.
- **Tests:** `migration::cutover_after_following_counts_despite_a_past_clock_error`,
  `migration::late_newest_file_neither_revives_a_cutover_nor_blocks_the_next`.
- **Cost:** a source that is steadily ahead gets the delay too, up to the upload delay of its last file.
- **Open:** the delay is as long as the past error, at each start. If the last file has the error too, the source looks
  steadily ahead: there is no delay, and cutovers are ignored for that long.

## An unreadable old file

- **Symptom:** a 403 on a file that the import does not need, such as an archived object, failed the follower's start. So
  did a corrupt header.
- **Fix:** the estimate omits such a file, like a deleted one, and samples again among the newer files. It fails if it
  can read none, or if the store is unavailable.
- **Tests:** `migration::follower_estimates_the_clock_without_unreadable_old_files`.
- **Cost:** up to 33 header reads for each further sample.
