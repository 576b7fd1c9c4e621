# Bug 285: after `ANALYZE`, a successful `DROP COLUMN` erased a second column

- **Status:** fixed.
- **Found by:** a model-run check of transactions.
- **Symptom:** `(1, 'user1@example.com', 100)` became `(1, 100, NULL)` in the table's first rows, in the bucket too. `integrity_check` returned `ok`.
- **Cause:** an inline run was stopped by failing its read of `sqlite_stat1`. SQLite rolled back, ignored the error, and rewrote cached pages without a journal. The repetition got the same connection, and dropped the column from those pages again.
- **Fix:** a schema change never runs inline or abortably, and a connection with a fault in one is closed. The file refuses a commit after such a read. See [the design](../connection-reuse.md).
- **Test:** `failed_drop_column_leaves_no_dirty_page`, the search in `crates/pagefill-sqlite/tests/faults`, and `tests/cases/sql/drop_column_destroys_another_column.py`.
- **Cost:** in [the design](../connection-reuse.md).
