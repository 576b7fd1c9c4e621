# Bug 227: a cutover made a database of the checksum VFS unreadable

- **Found by:** a model-run check of migration.
- **Symptom:** after `cutover` or `import --cutover`, a connection with SQLite's `cksumvfs` extension failed with "disk
  I/O error", also after `cutover --undo`.
- **Cause:** the fence and its checkpoint wrote pages without that VFS, so the 8 reserved bytes of each kept their old
  checksum.
- **Fix:** both commands refuse, before any write, a file whose page 1 has 8 reserved bytes that are not all zero.
  Computing the checksums was not tried: Litestream writes to the file without them too. A file that already has a fence
  passes, so that its cutover can be finished. A plain `import` still works.
- **Tests:** `migration::cutover_refuses_a_source_with_page_checksums_and_leaves_it_unchanged`. The symptom and the
  refusal were also run with the real extension.
- **Cost:** such a database needs its writes stopped for the whole import.

## Checksums that were enabled since the last checkpoint

- **Found by:** a model-run check of this fix.
- **Symptom:** the same, after `import --cutover` exited with 0.
- **Cause:** the check read page 1 only from the database file, where the reserved byte count was still 0.
- **Fix:** it also reads the last committed page 1 in the WAL, and refuses if that has a checksum, or 8 reserved bytes
  that the file lacks. A refusal closes the database without a checkpoint, which would bypass the VFS.
- **Tests:** `migration::cutover_refuses_page_checksums_that_are_enabled_only_in_the_wal`.
- **Cost:** up to one 4-byte read for each WAL frame, before the fence. A database that has just reserved 8 bytes for
  another purpose is refused until its next checkpoint.

## The undo of a refused database

- **Found by:** a model-run check of this fix.
- **Symptom:** the same, after `cutover --undo` on a file whose application had been killed.
- **Cause:** the undo did not run the check, and checkpointed the WAL without the VFS when it closed the file.
- **Fix:** it runs the check, and fails for that file without changing it.
- **Test:** `migration::undo_does_not_checkpoint_a_source_with_page_checksums`.
- **Cost:** an undo of many files exits with 1 if one is such a database. The others are undone.

## A busy writer failed the check

- **Found by:** a model-run check of the WAL check above, which caused it.
- **Symptom:** about 1 in 1,000 cutovers failed before any change, with "Integer -1 out of range at index 1".
- **Cause:** `PRAGMA wal_checkpoint(NOOP)` reports busy while a writer updates the WAL index.
- **Fix:** `count_wal_frames`, which every reader of the WAL calls, retries until the busy timeout.
- **Test:** `live_database::tests::frame_count_waits_for_a_writer_that_is_updating_the_wal_index`.
- **Cost:** 1 ms for each retry.

## A file that already had 8 zeroed reserved bytes

- **Found by:** a model-run check of this fix.
- **Symptom:** the same, with the real extension, after a `VACUUM` had enabled checksums and the application had closed
  without a checkpoint.
- **Cause:** the VFS computes checksums at the checkpoint, so neither copy of page 1 had one.
- **Fix:** that VFS can verify such a file only while the WAL has every page, so the check refuses that state.
- **Test:** `migration::cutover_refuses_a_zeroed_page_trailer_while_the_wal_has_every_page`.
- **Cost:** a database that reserves 8 bytes for another purpose is refused from a `VACUUM` until its WAL restarts.

## A restored file had stale checksums

- **Symptom:** that VFS failed with `SQLITE_IOERR_DATA` on a file that was restored from a written tenant.
- **Fix:** if page 1 has 8 reserved bytes that are not all zero, a transaction sets the checksum of each page that it writes. An import that changes its copy of a file sets them too. Computing them in `restore` was rejected, as the local file would then differ from it.
- **Test:** `tests/cases/migration/restored_file_has_stale_checksums.py`.
- **Cost:** each write transaction reads page 1 once more.
- **Limit:** pages that an earlier release has written stay stale until a `VACUUM` in the tenant.
