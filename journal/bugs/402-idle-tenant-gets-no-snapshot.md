# Bug 402: a tenant that is used in bursts gets no periodic snapshot

- **Status:** fixed.
- **Found by:** a model-run check of the operator's tools.
- **Cases:** `tests/cases/backup/idle_tenant_gets_no_periodic_snapshot.py`.
- **Symptom:** no snapshot in 78 s of writes, with an interval of 32 s.
- **Cause:** an owner first checks the snapshot's age after 5 to 15 minutes, and closes the tenant after 5. Nothing checked a closed tenant.
- **Fix:** a closure first runs a due snapshot, once. The hourly collection requests an owner for a closed tenant whose snapshot is due. Both need a change file that an owner of the tenant wrote, so a fork without writes keeps sharing its source's layers.
- **Test:** `closed_tenant_gets_its_periodic_snapshot` in `crates/pagefill-cluster/tests/cluster/closed_tenant.rs`.
- **Cost:** one LIST for each closure of a tenant with change files. A closed tenant that has changed is opened and filled once for its snapshot.
