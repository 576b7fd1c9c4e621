# Bug 385: the benchmark counts a tenant that had moved as never taken over

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of the limits.
- **Case:** `tests/cases/overload/campaign_reports_moved_tenant_as_never_taken_over.py`.
- **Cause:** it lists the owners 12 s before the fault.
