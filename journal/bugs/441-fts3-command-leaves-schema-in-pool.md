# Bug 441: a failed FTS3 command left an uncommitted schema in the pool

- **Status:** fixed.
- **Found by:** a model-run check of connection reuse.
- **Symptom:** after `INSERT INTO docs (docs) VALUES ('automerge=2'), ('optimise')` failed in a transaction that committed, and another connection changed the schema, a new stream's `UPDATE` overwrote another column.
- **Cause:** the command creates `docs_stat` in a nested statement. The fix of bug 287 inferred a schema change from the statement's kind, so the connection was pooled with the undone schema.
- **Fix:** every `CREATE`, `DROP` and `ALTER` that SQLite's authorizer reports counts as a schema change. After other failed or undone work that is not plain, the session asks SQLite whether it still has the parsed schema. See [the design](../connection-reuse.md).
- **Test:** `undone_nested_schema_change_retires_the_connection`, the FTS3 statements of the fault corpus, and `tests/cases/sql/fts3_command_leaves_schema_in_pool.py`.
- **Cost:** not timed. That question takes time linear in the schema's size. `EXPLAIN` of a schema change makes the connection check its schema again.
