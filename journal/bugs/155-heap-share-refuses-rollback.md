# Bug 155: a tenant over its heap share could not roll back

- **Found by:** a model-run check of the SQL fixes. It is a regression of the fix of bug 136.
- **Cases:** `tests/cases/sql/heap_share_refuses_rollback.py`.
- **Symptom:** a tenant held 101 of 128 MB, and another allocated 15 MB. The first one's `ROLLBACK` and `DROP VIEW` failed with `SQLITE_NOMEM`, and a new stream with `UNAVAILABLE`.
- **Cause:** `resize` in `heap.rs` refused every allocation once other tenants had lowered the share below the tenant's use, also those by which it would free memory.
- **Fix:** each tenant has a second account, its reserve, which may take half of the free heap. An allocation that the share refuses is charged to it while a connection opens, and during `COMMIT`, `ROLLBACK`, `ROLLBACK TO`, `RELEASE` and `DROP`. A connection that does not fit even so fails with `OVERLOADED`, and names the limit.
- **Tried first:** exempting whole requests that only roll back or close. That left `DROP VIEW` and new streams failing. Exempting those too needs a bound, because each connection keeps its parsed schema.
- **Tests:** `limits::tenant_over_its_heap_share_can_end_transactions_and_drop_objects`, and for the bound `limits::connections_of_a_tenant_over_its_heap_share_leave_heap_for_another`.
- **Cost:** one tenant can leave 1/16 of the heap, where it left 1/8. A tenant whose open streams fill its reserve too gets `SQLITE_NOMEM` for `ROLLBACK` again, until it closes one.
