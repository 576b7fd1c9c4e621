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

## The lists

That repair left the list of tenants and `usage` without a recreated, closed tenant for up to 15 minutes. Now no key below `tenants/` is used twice: a name's later tenants register as `tenants/NAME,EPOCH`, and a deletion removes the plain key and the listed entries up to its tombstone's epoch. The recheck after that DELETE is gone.

| Option | Verdict |
|---|---|
| `list_all_names` for the lists | 257 more listings and a read for each expired name, at every poll of the status page |
| An epoch in every key | A server of `0fdca77` ignores such keys, so during an upgrade it would omit every new tenant |
| Both keys for every tenant | Doubles the listing |
| Entries that are replaced by compare-and-swap and never deleted | The listing grows with every name ever used, and `0fdca77` would list deleted tenants |
| **The epoch only when it is not 0** | Chosen. Most keys are unchanged. During an upgrade an old server omits only a recreated, closed tenant, until its next sweep |

A deletion, and each sweep of a deleted name, takes one more listing and one read less. Tests: `late_delete_of_an_entry_keeps_later_tenants_listed` and `list_and_usage_keep_a_recreated_tenant_after_a_late_delete`.
