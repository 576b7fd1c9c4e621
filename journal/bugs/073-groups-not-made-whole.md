# Bug 73: groups were not made whole

**Found by** a model-run check of the known issues, of client histories and of the cluster.

**Cases:** `tests/cases/replication/idle_replicated_tenant_is_not_regrouped.py`, `tests/cases/replication/bucket_lags_after_owner_and_standby_die.py`, `tests/cases/replication/planned_move_leaves_group_without_witness.py`, `tests/cases/replication/busy_tenant_stays_without_standby.py`, `tests/cases/replication/busy_tenants_never_move_to_added_server.py`, `tests/cases/replication/failback_stops_fill_of_busy_tenant.py`.

| Symptom | Cause | Fix |
|---|---|---|
| After its owner and standby were lost, an idle tenant depended on one disk for good, and shipped after 20 s | Only the standby watched the owner | The witness of a replicated epoch pings it too, and asks for a successor 1 s after it has failed |
| A tenant had no witness for as long as a move lasted | No better group was sought during a move | One that keeps the standby is |
| A busy tenant never had a loaded standby, and so never moved or returned to its owner | The flag needed a moment at which no hot page was unreported | The pages that were hot when the standby was named go first, and the flag follows them |

In the second case the bucket now lags by 10.6 s when both die 8 s after the commit. A failure just before the owner would ship still adds the time to detect it, up to about 4 s.

**Tests.** In `crates/pagefill-cluster/tests/group_health.rs`: `idle_tenant_is_regrouped_after_the_loss_of_its_owner_and_standby`, `witness_ships_soon_after_the_loss_of_the_owner_and_the_standby`, `tenant_gets_a_witness_while_it_is_being_moved`, `busy_tenant_gets_a_loaded_standby`.

**Cost.** A witness pings each owner every 3 s, and twice a second while it holds unshipped commits. Tenants share those pings.
