# Bug 56: a deleted tenant's token opened the next tenant of a recovered cluster

- **Found by:** a model-run check of backup and restore.
- **Cases:** `tests/cases/backup/copy_loses_token_revocation.py`.

## Symptom

A copy that began after a tenant had expired or been purged lacked its tombstone. In the recovered cluster, the old token opened a new tenant of that name.

## Cause

Only the tombstone holds the time before which tokens are refused, and `copy` found names only in `tenants/` and `deleted/`.

## Fix

`copy` finds every name that has a manifest. See [bug 28](028-late-delete-unlists-tenant.md).

## Tests

`crates/pagefill-storage/tests/storage/copy_faults.rs`: `new_copy_keeps_the_token_revocation_of_a_purged_tenant`.

## Cost

That of bug 28. `tenant_count` includes the names of expired tenants.
