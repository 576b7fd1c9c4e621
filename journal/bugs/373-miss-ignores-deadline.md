# Bug 373: a miss ignores the deadline and `cancel`, and keeps the write lock

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of missing pages.
- **Case:** `tests/cases/overload/cancel_does_not_stop_drop_table.py`, `tests/cases/overload/slow_store_extends_statement_and_write_lock.py`.
- **Cause:** only the progress callback checks them. A wait for a page does not, and `DROP TABLE` has no such callback.
