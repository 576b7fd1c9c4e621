# Bug 204: a past clock error made `import --follow` ignore valid cutovers

- **Fix:** the follower reads no clock any more; see the token of [bug 22](022-follow-activates-undone-cutover.md).
- **Case:** `tests/cases/migration/past_clock_error_blocks_cutover.py`, also with `--last`. Both were expected failures.

# Earlier fixes, up to `0fdca77`

Their code has been deleted, and with it most of the tests and cases that this part names.

- **Found by:** a model-run check of recent fixes. No release has it.
- **Case:** `tests/cases/migration/past_clock_error_blocks_cutover.py --short`. Without the flag it is an expected failure.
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
- **Left open:** the delay is as long as the past error, at each start. If the last file has the error too, the source looks
  steadily ahead: there is no delay, and cutovers are ignored for that long (`--last`, an expected failure).

## An unreadable old file

- **Symptom:** a 403 or a corrupt header in a sampled file fails the follower's start, even if the import does not need
  that file's pages. The error names the file, and the source still accepts writes.
- **Tried and undone:** omitting such files from the estimate. A model-run check of that change denied the only file that
  had been uploaded promptly. A late file then set the bound, and the follower accepted an undone cutover and lost a
  commit. An unread header can have any time, so no rule can omit one safely. No release has that change.
- **Tests:** `migration::follower_fails_if_a_file_of_the_clock_estimate_is_unreadable`, which replaces the test of the
  omission, and `tests/cases/migration/denied_header_revives_undone_cutover.py`.

## A corrupt timestamp

- **Found by:** a model-run check of the estimate.
- **Symptom:** one inverted bit in the header of a sampled file delayed `Following` by years.
- **Cause:** only the checksum of a whole file covers its header, and the estimate read the header alone.
- **Fix:** it verifies a sampled file of up to 1 MiB, and reads the header of a larger one twice. A mismatch fails the
  start and names the file. A larger file that is corrupt in the replica itself, and that the import does not apply, is
  not detected.
- **Test:** `migration::follower_fails_if_a_timestamp_of_the_clock_estimate_is_corrupt`.
- **Cost:** up to 33 MiB of reads at a follower's start.
