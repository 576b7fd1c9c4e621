# Bug 442: a failed schema change overwrote `changes()`

- **Status:** fixed. No release had it.
- **Found by:** a model-run check of connection reuse.
- **Symptom:** in a transaction with a write to an FTS4 table, `changes()` returned 1 for 3 after a failed `ALTER TABLE`.
- **Cause:** the reset of the stream's schema flushes the pending terms, and the flush's nested statements set the connection's counters.
- **Fix:** the three counters are restored after the flush. A write that follows the reset and calls `changes()` gets the stream's count, as after a change of connection.
- **Test:** `schema_reset_preserves_the_counters`, and `tests/cases/sql/failed_schema_change_overwrites_changes.py`.
