# Bug 287: after a failed `ALTER TABLE`, other clients used the wrong columns

- **Status:** fixed.
- **Found by:** a model-run check of differences from stock SQLite.
- **Symptom:** a new stream read `(1, '555', 'user1')` for `(1, 'user1', 100)`, and its `UPDATE` overwrote another column.
- **Cause:** SQLite keeps the parsed schema of a failed statement, under the next schema version. The connection was pooled, and another commit took that version.
- **Fix:** after a failed or undone schema change the connection is never pooled. Its own stream parses the schema again, and keeps its transaction and temporary objects. See [the design](../connection-reuse.md).
- **Test:** `failed_schema_change_keeps_its_transaction_and_leaves_no_schema`, and `tests/cases/sql/failed_alter_leaves_schema_in_pool.py`.
- **Cost:** one new connection after such a stream.
