# Bug 77: the new binary made tenants of a running 0.1.0 cluster unreadable

- **Found by:** a model-run check of migration.
- **Cases:** `tests/cases/upgrade/new_fork_breaks_tenant_of_old_cluster.py`,
  `tests/cases/upgrade/new_server_starts_beside_slow_old_server.py`,
  `tests/cases/upgrade/new_server_starts_beside_frozen_old_server.py`.
- **Symptom:** after a `fork`, or after a new server had started beside a slow old one, the old servers
  reported the tenant's manifest as corrupt.
- **Cause:** bucket commands did not look at the cluster's servers. A starting server took a probe that was
  not deleted within 4 s as proof of death.
- **Fix:** `reserve_name`, which precedes every write of a creation, refuses if `cluster/version` is absent
  and a member record of version 1 exists. A starting server takes an old one for stopped only if its
  address refuses connections or a newer server has it. Otherwise it fails, and names the member record to
  delete. Longer probes, of 48 s in all, still missed a frozen server.
- **Tests:** storage's `import::creation_writes_nothing_beside_servers_of_version_1`,
  `membership::server_of_version_1_is_refused_while_its_store_is_slow`,
  `membership::server_of_version_1_is_refused_while_it_is_frozen`.
- **Cost:** one more GET for each creation, beside an existing one. The operator must delete the record of a
  killed 0.1.0 server whose machine is gone, and records that were copied from a running cluster's bucket.
