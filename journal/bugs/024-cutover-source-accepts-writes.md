# Bug 24: the source acknowledged writes after a cutover

- **Found by:** a model-run check of migration.
- **Cases:** `tests/cases/migration/cutover_source_acknowledges_writes.py`,
  `tests/cases/migration/cutover_makes_source_schema_malformed.py`,
  `tests/cases/migration/cutover_crashes_fts5_application.py`,
  `tests/cases/migration/cutover_fails_on_latin1_table_name.py`.
- **Symptom:** blob writes, `INSERT OR IGNORE` into an R*Tree, schema changes and `VACUUM` succeeded behind
  the fence. With FTS5 the schema was malformed in defensive mode, and SQLite 3.40.1 crashed.
- **Cause:** the fence was triggers, also on shadow tables.
- **Fix:** the fence's transaction sets byte 18 of the header to 255, and SQLite refuses to begin any write.
  The bundled SQLite has no `sqlite_dbpage`, which could not undo it anyway, so a small VFS reads the byte as
  2 and exposes the cached page 1 (`write_version.rs`). By its source, Litestream 0.5.10 writes to the
  database in every checkpoint, and uploads nothing while that fails. A trigger that fails with "database is
  locked" would not help, as `SQLITE_READONLY` precedes the reload of the schema. Setting the byte only after
  the upload leaves a window for a crash. So `cutover` replaces `_litestream_seq` by a view whose read fails
  with those words, which makes Litestream skip the checkpoint (bugs 115 to 117 replaced it). A `VACUUM` after a cutover, which was reported
  as lost commits, is now refused.
- **Tests:** `migration::cutover_refuses_writes_until_it_is_undone`;
  `test_cutover_is_uploaded_although_litestream_cannot_checkpoint` in tests/clients. The FTS5 case now expects
  the new message.
- **Cost:** the error is SQLite's own. A connection that has seen the fence stays read-only, so an undo needs
  a restart of the application and Litestream. A Litestream that starts after `cutover` cannot replicate the
  file, and by its source 0.5.10 uploads a cutover in a WAL of over 500 MB only when it stops.
