# Bug 349: a late write of `copy` deleted a tenant of the recovered cluster

- **Status:** fixed.
- **Found by:** a model-run check of the known bugs.
- **Symptom:** the recovered cluster reported and downloaded a tenant, and a delayed tombstone then deleted it.
- **Cause:** only an open for SQL rewrote a copied manifest, which fails such a compare-and-swap.
- **Fix:** `read_settled_manifest` does so, through which the status, the download, a fork, the restore points and the list pass too. The list reads the tenants with a sweep request, which `copy` makes before it changes one.
- **Tests:** `copy_faults::server_that_opens_a_copied_tenant_fences_a_delayed_write_of_its_manifest`, and `tests/cases/backup/late_copier_changes_recovered_tenant.py`.
- **Cost:** one PUT for each such request, until the tenant's first compaction.
- **Limit:** `restore --store` and `verify` only read, so they fence nothing.
