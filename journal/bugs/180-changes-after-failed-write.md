# Bug 180: `changes()` kept its count after a write had failed

- **Found by:** a model-run comparison of SQL results with SQLite's.
- **Symptom:** after an `UPDATE` failed with `malformed JSON` or `datatype mismatch`, `changes()` returned the earlier count and not 0, if the pooled connection's own count was 0.
- **Cause:** only success and `SQLITE_CONSTRAINT` counted as a run of the write.
- **Fix:** every write that has started counts, unless it then fails to compile on a changed schema, as in SQLite.
- **Tests:** `protocol::failed_write_resets_the_change_count_only_if_it_has_run`.
- **Cost:** a write that fails with `SQLITE_ERROR` is compiled once more.
- **Related:** [bug 210](210-drop-table-keeps-change-count.md), for `DROP TABLE`.
