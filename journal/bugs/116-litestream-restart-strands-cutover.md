# Bug 116: a Litestream that restarted behind the fence uploaded nothing

- **Found by:** a model-run check of the fix of bug 24.
- **Cases:** `tests/cases/migration/litestream_restart_strands_cutover.py`; with `--close` it still fails.
- **Symptom:** `cutover` exited with 0 during an outage of the replica's store, and `import --follow` never ended.
- **Cause:** the view of bug 115 failed the query with which Litestream opens a database.
- **Fix:** that of bug 115. Open: if the last connection closes while Litestream is down, SQLite deletes the WAL,
  and Litestream must write to create one. `cutover` has no credentials, so it cannot wait for the upload.
- **Tests:** `test_cutover_is_uploaded_by_a_restarted_litestream` in tests/clients.
- **Cost:** none beyond bug 115.
- **Tried for `--close`:** making Litestream's `INSERT` a no-op behind the fence. With a trigger that raises
  `IGNORE` it still fails with `SQLITE_READONLY`, and on a view with "cannot UPSERT a view". A second `cutover`
  creates the WAL again, and the case's import then ended.
- **Considered for `--close`:** waiting for the upload. The follower's claim (bug 23) proves it, but `cutover` would
  need the store in every use. Keeping the WAL needs a connection that outlives `cutover`. Neither was built.
  Such a connection would be a hidden background process, and would not outlive a reboot, which is the likeliest trigger.
  The follower cannot end by itself: its replica is the same as before any cutover.
