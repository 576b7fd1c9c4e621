# Bug 136: one tenant could still hold the whole SQLite heap

- **Found by:** a model-run check of the fix of bug 58.
- **Cases:** `tests/cases/overload/one_tenant_fills_sqlite_heap.py` (also `--views`).
- **Symptom:** other tenants got `SQLITE_NOMEM` beside one SELECT with large constants, or one idle stream with large
  temporary views.
- **Cause:** the allocator had one limit, for the process.
- **Fix:** each allocation's header names a counter, chosen by a hash of the tenant whose request made it. A tenant may
  use 7 bytes for each that stays free: 7/8 of the heap alone, and 7/8 of the rest beside another. With a fixed share, two
  tenants would leave nothing.
- **Tests:** `limits::open_streams_of_one_tenant_leave_heap_for_another`.
- **Cost:** one tenant gets 3.5 of the default 4 GiB, and each allocation and release updates a second counter. Two
  tenants share a counter with a probability of 1 in 65,536. Several tenants at their limits still leave little.
