# Bug 115: after an undone cutover, the Litestream replica lacked commits

- **Found by:** a model-run check of the fix of bug 24.
- **Cases:** `tests/cases/migration/undone_cutover_damages_replica.py`.
- **Symptom:** `litestream restore` and an import of the replica lacked commits that followed the undo.
- **Cause:** the fence's view failed the query by which Litestream takes its read lock after a checkpoint. It ran
  on without the lock, and the application's checkpoint reset the WAL over frames that it had not read.
- **Fix:** the table stays readable. A trigger fails Litestream's `INSERT`, which follows the lock, with the words
  that make it skip a checkpoint. `SQLITE_READONLY` precedes the reload of a cached schema, so `cutover` installs
  the trigger before the fence, sets the file's modification time back to make a checkpoint due, and waits for
  three of Litestream's syncs (`source_process.rs`).
- **Tests:** `test_replica_has_the_commits_that_follow_an_undone_cutover` in tests/clients. It cannot use
  `litestream sync`: 0.5.10 ties the read lock that a checkpoint takes to that request, and loses it.
  `migration::cutover_keeps_the_wal_until_litestream_has_read_it` now answers the three syncs.
- **Cost:** `cutover` takes up to 3 s longer before it stops the writes, and fails there if Litestream is not
  running. Nothing proves that Litestream has met the trigger. It has not if no checkpoint was due, which needs a
  `cutover` by another user than the file's owner, or `checkpoint-interval: 0`, or if it was writing a snapshot.
  A checkpoint behind the fence then stops its uploads until it is restarted.
