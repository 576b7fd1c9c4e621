# Bug 78: a follower waited for a lost cutover, and an import blocked its source's writes

- **Found by:** a model-run check of migration.
- **Cases:** `tests/cases/migration/follow_waits_forever_for_lost_cutover.py`,
  `tests/cases/migration/import_by_other_user_blocks_writes.py`.
- **Symptom:** `import --follow` never ended. An import by another user left `-wal` and `-shm` files that the
  application could not write.
- **Cause:** a checkpoint reset the WAL before Litestream had read the cutover, and nobody checked. SQLite
  silently opened the file read-only, and could not remove what it had created.
- **Fix:** `cutover` keeps its read transaction, which prevents the reset, until Litestream's local files
  reach the end of the WAL, and fails after 30 s. An import that is not the owner takes a shared lock and
  copies the file, unless the owner's index exists. A cutover refuses a file that it cannot write.
- **Tests:** `migration::cutover_keeps_the_wal_until_litestream_has_read_it`,
  `import::import_without_write_permission_leaves_no_files_beside_the_source`. The first case now allows the
  last `litestream sync` to fail, as it does on a read-only file with an empty WAL.
- **Cost:** `cutover` waits for Litestream's timer, up to 1 s; the whole pause was 1.2 to 2.5 s in six runs, against 0.8 to 1.2 s earlier,
  on a busy machine. With a custom `meta-path` it can only warn.
