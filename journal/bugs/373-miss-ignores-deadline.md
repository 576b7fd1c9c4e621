# Bug 373: a miss ignored the deadline and `cancel`, and kept the write lock

- **Status:** fixed.
- **Found by:** a model-run check of missing pages.
- **Case:** `tests/cases/overload/cancel_does_not_stop_drop_table.py`, `tests/cases/overload/slow_store_extends_statement_and_write_lock.py`.
- **Symptom:** on a slow store, a statement with a timeout of 3 s kept the write lock for 27 s. A cancelled `DROP TABLE` first fetched its whole table.
- **Cause:** only the progress callback checked them. A wait for a page did not, and `DROP TABLE`, `DELETE` without `WHERE` and `count(*)` read a whole tree in one instruction.
- **Fix:** the file checks the statement's timeout, the request's deadline, its caller and `cancel` before each wait for a page, every 100 ms during it, and at every 512th read of a local page. A stop is a failed read, so the rules of `journal/connection-reuse.md` decide what the connection may still do.
- **Test:** `crates/pagefill-sqlite/tests/run_ahead/stops.rs`.
- **Cost:** one timer for each wait. A query that is stopped in a read, 1 s after its timeout, ends its transaction; one that the progress callback stops does not.
- **Limits:** the opening of a connection, a `COMMIT` and a `VACUUM` obey the request's deadline and its caller in a wait, but no statement's timeout.
