# Bug 385: the benchmark counts a tenant that had moved as never taken over

- **Status:** fixed.
- **Found by:** a model-run check of the limits.
- **Case:** `tests/cases/overload/campaign_reports_moved_tenant_as_never_taken_over.py`.
- **Cause:** it lists the owners 12 s before the fault.
- **Fix:** each host also reports the takeovers of those 12 s, and `merge` drops a tenant whose last one was on a survivor. A tenant that moves into the rack in that time is still not measured.
- **Tests:** `tenant_that_left_before_the_fault_is_not_lost`. The case measures rates, and reads the merged report now.
