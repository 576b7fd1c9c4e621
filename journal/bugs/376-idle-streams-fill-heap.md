# Bug 376: idle streams fill SQLite's heap

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of the limits.
- **Case:** `tests/cases/overload/idle_streams_fill_sqlite_heap.py`.
- **Cause:** a suspended stream keeps its page cache, and streams have no limit for the server.
