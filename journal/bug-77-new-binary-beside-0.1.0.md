# Bug 77: the new binary made tenants of a running 0.1.0 cluster unreadable

- **Found by:** a model-run check of migration.
- **Cases:** `tests/cases/migrate/new_fork_breaks_tenant_of_old_cluster.py`,
  `tests/cases/migrate/new_server_starts_beside_slow_old_server.py`.
- **Symptom:** after a `fork`, or after a new server had started beside a slow old one, the old servers
  reported the tenant's manifest as corrupt.
- **Cause:** bucket commands did not look at the cluster's servers. A starting server took a probe that was
  not deleted within 4 s as proof of death.
- **Fix:** `reserve_name`, which precedes every write of a creation, refuses if `cluster/version` is absent
  and a member record of version 1 exists. A starting server probes for another 12 and 32 s, unless the
  address refuses connections or a newer server has it. Refusing on an open port alone would block a start
  on a copy of a running cluster's bucket for good.
- **Tests:** storage's `import::creation_writes_nothing_beside_servers_of_version_1`,
  `membership::server_of_version_1_is_refused_while_its_store_is_slow`.
- **Cost:** one more GET for each creation, beside an existing one. The first start takes about 50 s if an
  old server's address is silent. An old server that is frozen or cut off for that long is still missed.
