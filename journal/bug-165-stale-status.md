# Bug 165: a tenant's status was stale, or wrongly `closed` (narrowed)

- **Found by:** a model-run check of [suspects](suspects-groups.md), in a cluster in one process.
- **Cause:** a status needed no proof of ownership, and an owner that gave no status was taken for no owner.

| Symptom | Fix | Test in `group_health.rs` |
|---|---|---|
| A replaced owner reported its old epoch and txid | An owner answers only after its group or the bucket has confirmed it | `replaced_owner_without_store_does_not_report_its_old_status`, `replaced_owner_without_peers_and_store_reports_no_status` |
| A server that could not reach the owner reported `closed` | It asks through other servers. If that fails too, it returns `UNAVAILABLE` while the owner answers a ping or deletes a probe object in the bucket | `status_is_relayed_to_a_server_that_cannot_reach_the_owner`, `replaced_owner_does_not_report_its_old_status` |
| During a failover the status was `closed`, without unshipped commits | The request follows the log during that check, and asks the successor | `status_waits_for_the_successor_of_a_dead_owner` |
| A later model-run check saw that again after an immediate restart of the owner, which skips the check | The request follows the log for up to 20 s while a member of the `replicated` group answers pings | `status_waits_for_the_successor_of_a_restarted_owner` |
| The status showed a tenant whose running owner was still sending the seal of a deletion or restore | The same check: the request returns the seal's result or `UNAVAILABLE` | `status_does_not_show_a_tenant_whose_running_owner_is_deleting_it` |

`replaced_owner_does_not_report_its_old_status` used to accept the wrong `closed`, as it compared only the epoch and txid. It now requires the error, and makes that comparison after the partition.

## What remains

Each has a test named `expected_failure_of_bug_165_*`.

- A stopped owner's deletion or restore can reach the store after a status has shown the earlier state. Only a seal excludes that. Sending the request through `route_to_owner` would write one, but the status page would then open every closed tenant, so it was not built.
- If a whole `replicated` group has stopped, `txid` lacks the commits that are only on its disks. An error would break `pagefill accept-data-loss`, which takes the epoch from this status. An owner that no server reaches, and that misses the 4 s probe of the bucket, also counts as stopped.
- The same holds if the group's takeover outlasts those 20 s. A live member may be unable to take over without `accept-data-loss`.
- The list of all tenants confirms nothing. It takes the highest epoch among the servers that answer, and shows the other tenants as `closed`.

## Cost

- One LAN round trip.
- In a store outage a `bucket` tenant has no status, just as it has no reads. Two earlier fixes let its owner answer without proof after 1 s, but an owner cannot tell an outage from its own partition.
- If the log names a dead owner that is still registered, and no successor appears, `closed` takes 4 s and a PUT, a GET and a DELETE. With an unregistered owner it takes one listing. If that PUT is denied, the status is `UNAVAILABLE`.
- If a live member of a `replicated` group cannot take over, a status takes 20 s, as does that of `accept-data-loss`.

The fixture of `tests/detection.rs` asked for the status at the instant of its faults. It now asks 1 s earlier, and the faults still begin at 15 s. That instant matters: the witness answers in 48 ms if the pings of each whole second meet the fault, and in 79 ms at the other phases that I tried.
