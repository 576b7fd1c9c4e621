# Bug 155: a tenant over its heap share cannot roll back

- **Found by:** a model-run check of the SQL fixes. It is a regression of the fix of bug 136.
- **Cases:** `tests/cases/sql/heap_share_refuses_rollback.py`, an expected failure.
- **Symptom:** a tenant held 101 of 128 MB, and another allocated 15 MB. The first one's `ROLLBACK` and `DROP VIEW` failed with `SQLITE_NOMEM`, and a new stream with `UNAVAILABLE`.
- **Cause:** `resize` in `heap.rs` refuses every allocation once other tenants have lowered the share below the tenant's use, also those that compile `ROLLBACK`. `acquire_connection` reports the failure as `FileError::Open`.
- **Fix:** open, and not attempted. The share stays, because bug 136 failed the requests of other tenants.

A later draft exempted requests that only roll back or close from the share. It was not finished or merged: `DROP VIEW` still failed, and a new stream still got `UNAVAILABLE`.
