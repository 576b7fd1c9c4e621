# Bug 286: two clients' schema changes corrupted an index

- **Status:** fixed.
- **Found by:** a model-run check of transactions.
- **Symptom:** after `ADD COLUMN` beside `CREATE UNIQUE INDEX`, inserts skipped the index, and duplicates committed.
- **Cause:** as in bug 285. The rollback during the schema load left the uncommitted schema in the connection, under the version that the other client's commit then took.
- **Fix:** that of bug 285.
- **Test:** `failed_add_column_leaves_no_uncommitted_schema`, and `tests/cases/sql/concurrent_schema_changes_corrupt_index.py`.
