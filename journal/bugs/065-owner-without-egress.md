# Bug 65: an owner without outgoing connections kept its tenants

**Found by** a model-run check of replica groups.

**Cases:** `tests/cases/object_store/owner_without_egress_keeps_tenant.py`.

**Symptom.** No write succeeded for as long as the fault lasted, and `/health` stayed at 200.

**Cause.** A server counted as cut off only if its own pings reached a peer that had the store.

**Fix.** It also does if it has no store and no peer answers it, although a peer has pinged it since. Its replies to pings then say so, and a standby or witness that sees this takes over without waiting for a request. Such a peer is replaced in the same way.

Succeeding any owner whose lease has lapsed would move tenants when the store is only slow. Counting a server that nothing reaches would move every tenant after an outage of the whole network.

**Tests.** `server_without_outgoing_connections_leaves_its_groups` in `crates/pagefill-cluster/tests/group_health.rs`. In the case, the first write succeeds after 3.6 s.

**Cost.** None.
