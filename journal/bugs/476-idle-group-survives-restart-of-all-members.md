# Bug 476: an idle `replicated` group was never replaced after all three members restarted

- **Status:** fixed.
- **Found by:** a model-run check of the core, in 3 of 6 fault runs with `--undo`.
- **Case:** `tests/cases/replication/idle_tenant_keeps_group_after_restart.py`.
- **Symptom:** the tenant kept depending on the three disks. Once they were lost, however far apart, it needed `accept-data-loss`.
- **Cause:** a restarted server asked for a successor only for tenants of which its write-ahead log had entries.
- **Fix:** the log also names each tenant whose replicated group includes the server, by a run without entries. The sealing
  server records it before its seal, and a peer when it hears of the epoch. After a restart, the server asks for a
  successor until the tenant's route or log names none of its earlier processes. It no longer opens a closed tenant of
  which the log has old entries. `0059abb1` reads such a run as one of an ended epoch, so the format keeps its version.
- **Rejected:** reading every tenant's log at each start, which is three requests for each tenant of the fleet and each
  restarted server. The tenant directories would miss the witness, and may be cleared.
- **Limit:** a process of `0059abb1` leaves no such record. A rolling upgrade replaces every group, so this matters only
  if all three members are killed at once and start with the new release.
- **Tests:** `idle_group_is_replaced_after_all_members_restart`, `restart_of_former_members_does_not_open_a_closed_tenant`.
- **Cost:** one synced batch when a server first joins a tenant's group, for which no commit waits unless it comes during
  that sync. After a restart, a read of the log of each recorded tenant that has no known route.
