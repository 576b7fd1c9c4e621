# Bug 150: a closed tenant's log tail never expires

- **Found by:** a model-run check of retention.
- **Cases:** `tests/cases/backup/closed_tenant_keeps_expired_tail.py`.
- **Symptom:** with a retention of 1 hour, a state was restorable after 9 hours. The only server had been killed, and had lost its disk. After SIGTERM, or a read of the tenant, the state expired.
- **Cause:** a state expires with the stored point after it. Only an owner's compaction stores one, and `collect_closed_tenant` reads only the manifest.
- **Fix:** the hourly collection requests an owner for a tenant whose tail has commits, the last of them over 5 minutes old. That owner compacts and collects as usual.
- **Test:** `states_in_the_tail_of_a_dead_owner_expire_without_a_request` in `crates/pagefill-cluster/tests/closed_tenant.rs`.
- **Cost:** two more GETs an hour for each closed tenant, and a read of its log if that has a tail. A tenant with such commits is opened and filled although no client uses it.
