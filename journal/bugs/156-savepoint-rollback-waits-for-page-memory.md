# Bug 156: `ROLLBACK TO` and a statement's rollback wait for page memory

- **Found by:** a model-run check of the SQL fixes. It is the part of bug 129 that its fix missed.
- **Cases:** `tests/cases/sql/savepoint_rollback_waits_for_page_memory.py`, also with `--constraint`.
- **Symptom:** while another transaction held over half of `--page-memory`, `ROLLBACK TO` kept the write lock for 20 s, failed with `SQLITE_IOERR` and aborted its transaction. So did a CHECK violation. `ROLLBACK TO` does not wait on `2c31e40`.
- **Cause:** `LiveFile::write` exempts only pages that are in `written_pages` or equal the snapshot's. Playback of a sub-journal also writes pages that were dirty in SQLite's cache before the savepoint, and were never spilled.
- **Fix:** only a spill waits, which SQLite's own counter identifies. A commit or a rollback adds at most the pages of the cache. The counter includes temporary tables, so a write waits only if it and the request's previous write both follow a spill. A first version exempted only the first write past the budget, and a second `ROLLBACK TO` still waited (`tests/cases/sql/second_rollback_waits_for_page_memory.py`). A fixed exemption of one cache was rejected, because earlier spills would use it up.
- **Test:** `rollback_of_pages_that_were_dirty_before_the_savepoint_does_not_wait_for_page_memory` in `crates/pagefill-sqlite/tests/run_ahead/limits.rs`.
- **Cost:** a transaction can pass the budget by one page cache (2 MB), and each page write reads a counter. A later statement that spills still waits, also if it only reads.
