# Bug 288: one failed store read during `DROP COLUMN` corrupted the table

- **Status:** fixed.
- **Found by:** a model-run check of differences from stock SQLite.
- **Symptom:** the statement failed with `SQLITE_IOERR`, but later reads returned shifted values, and the next write committed them.
- **Cause:** that of bug 285, through a failed fetch of `sqlite_stat4` in place of an inline abort. The open of the connection had ignored the same failure.
- **Fix:** a failed read in work that is not plain ends the stream and closes the connection. An open that meets one fails. See [the design](../connection-reuse.md).
- **Test:** `failed_read_leaves_nothing_in_the_pool`, `stream_is_intact_or_ended_after_a_failed_read`, and `tests/cases/sql/failed_fetch_corrupts_table.py`.
- **Cost:** while the store fails, a tenant whose statistics are not local gets `UNAVAILABLE` also for local rows.
