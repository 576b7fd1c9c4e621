# Bug 376: idle streams filled SQLite's heap

- **Status:** fixed.
- **Found by:** a model-run check of the limits.
- **Case:** `tests/cases/overload/idle_streams_fill_sqlite_heap.py`.
- **Symptom:** beside 1,891 idle streams of 70 tenants, a tenant without any got `SQLITE_NOMEM`.
- **Cause:** a suspended stream kept its page cache of 2 MB, and only a count for each tenant limited streams.
- **Fix:** while over half of the heap is in use, a connection frees its page cache at the end of each request, as pooled ones did already. What cannot be freed, such as schemas, statements and temporary tables, has a share: a tenant that has four idle streams and holds more than is free gets `OVERLOADED` for a new one.
- **Test:** `idle_streams_leave_heap_for_another_tenant` in `crates/pagefill/tests/cli/limits.rs`.
- **Cost:** in that state, each request of a stream reads its pages again.
