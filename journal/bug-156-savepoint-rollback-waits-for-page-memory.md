# Bug 156: `ROLLBACK TO` and a statement's rollback wait for page memory

- **Found by:** a model-run check of the SQL fixes. It is the part of bug 129 that its fix missed.
- **Cases:** `tests/cases/sql/savepoint_rollback_waits_for_page_memory.py`, also with `--constraint`. Both are expected failures.
- **Symptom:** while another transaction held over half of `--page-memory`, `ROLLBACK TO` kept the write lock for 20 s, failed with `SQLITE_IOERR` and aborted its transaction. So did a CHECK violation. `ROLLBACK TO` does not wait on `2c31e40`.
- **Cause:** `LiveFile::write` exempts only pages that are in `written_pages` or equal the snapshot's. Playback of a sub-journal also writes pages that were dirty in SQLite's cache before the savepoint, and were never spilled.
- **Fix:** open, and not attempted. Proposed: exempt one page cache (2 MB) of growth.
