# Bug 28: one late DELETE unlisted a tenant for good

- **Found by:** a model-run check of backup and restore.
- **Cases:** `tests/cases/backup/late_delete_unlists_tenant.py`, `tests/cases/backup/late_delete_cancels_sweep.py`.

## Symptom

A DELETE of `tenants/NAME` or `deleted/NAME` arrived after the key had been written again. `copy` and `verify --all` then skipped the tenant and exited with 0, and a deleted tenant never expired.

## Cause

The two listings were the only way to find a name, and no recheck can exclude a request that arrives later.

## Fix

`copy` and `verify --all` find names by their own keys, with a delimiter listing of the 256 first segments (`list_all_names`). Before each sweep, servers share those segments among them, and request a sweep for any name that neither listing has and whose manifest needs one; the sweep registers an active tenant. The collection of closed tenants does the same for a listed name that has no active tenant.

## Tests

`crates/pagefill-storage/tests/storage/deletion.rs`: `listings_are_repaired_after_late_requests`.

## Cost

Up to 257 more listings for each bucket in a round of `copy`, and in each sweep interval for the whole cluster. Each name whose tenant has expired costs a read in each sweep interval, and two in each round.

## Still open

Until the next sweep, which starts at most 15 minutes after the last, `pagefill list` lacks the tenant while it is closed, and `pagefill usage` lacks it if it has no request in the report's range. `expected_failure_of_bug_28_list_and_usage_omit_a_tenant_after_a_late_delete` in `crates/pagefill-cluster/tests/usage.rs` shows both, that the listing of `copy` and `verify --all` has the tenant, and the repair.

Using `list_all_names` for those two was considered and not built: each list, which the status page polls, would take 257 more listings, and a read for each expired name.
