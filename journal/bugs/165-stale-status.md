# Bug 165: a tenant's status was stale, or wrongly `closed`

- **Found by:** a model-run check of [suspects](../suspects-groups.md), in a cluster in one process.
- **Cause:** a status needed no proof of ownership, and an owner that gave no status was taken for no owner.

| Symptom | Fix | Test in `group_health.rs` |
|---|---|---|
| A replaced owner reported its old epoch and txid | An owner answers only after its group or the bucket has confirmed it | `replaced_owner_without_store_does_not_report_its_old_status`, `replaced_owner_without_peers_and_store_reports_no_status` |
| A server that could not reach the owner reported `closed` | It asks through other servers. If that fails too, it returns `UNAVAILABLE` while the owner answers a ping or deletes a probe object in the bucket | `status_is_relayed_to_a_server_that_cannot_reach_the_owner`, `replaced_owner_does_not_report_its_old_status` |
| During a failover the status was `closed`, without unshipped commits | The request follows the log during that check, and asks the successor | `status_waits_for_the_successor_of_a_dead_owner` |
| A later model-run check saw that again after an immediate restart of the owner, which skips the check | The request follows the log for up to 20 s while a member of the `replicated` group answers pings | `status_waits_for_the_successor_of_a_restarted_owner` |
| The status showed a tenant whose running owner was still sending the seal of a deletion or restore | The same check: the request returns the seal's result or `UNAVAILABLE` | `status_does_not_show_a_tenant_whose_running_owner_is_deleting_it` |
| `txid` lacked unshipped commits if a whole `replicated` group had stopped, or its takeover took over 20 s | The status asks for a takeover, and returns its result or its error. `pagefill accept-data-loss` now reads the epoch alone, with `?field=epoch` | `status_of_a_stopped_replicated_group_fails_until_its_members_return`, `status_fails_during_a_long_takeover` |
| A stopped owner's deletion or restore reached the store after a status had shown the earlier state | The same takeover, if the bucket has what precedes such a seal: a request for a sweep, or a staged restore of this epoch. Other closed tenants stay closed | `status_settles_a_dead_owners_deletion`, `status_settles_a_dead_owners_restore`, bounded by `status_does_not_open_a_dead_owners_bucket_tenant` |
| The list showed a replaced owner's status | Each owner confirms each of its tenants | `replaced_owner_does_not_list_its_old_status` |
| The list showed the tenants of an unreachable owner, and those in a failover, as `closed` | It reads the members from the bucket, and asks a silent one through three others. If a cached route names a member that stays silent, it waits for a successor or for the probe of the bucket, and shows the tenant as `unconfirmed` if that member is running | `list_is_relayed_to_a_server_that_cannot_reach_the_owner`, `list_waits_for_the_successor_of_a_dead_owner`, `list_shows_a_tenant_as_unconfirmed_until_its_unreachable_owner_has_stopped` |
| That fix at first failed the whole list for one such tenant, so the status page and `pagefill status` showed no tenant in an outage (`one_tenant_fails_list.py`) | The new state. The two tests that required the error now require that state, without a txid | The same |
| The list showed the tenant of a lost `replicated` group as `closed`, although no request could open it | It is `unconfirmed` while the route names a stopped owner of a replicated group. The list checks that route against the log | `list_shows_the_tenant_of_a_lost_replicated_group_as_unconfirmed` |
| A model-run check of these fixes found that on a store with 2.2 s of latency no owner confirmed its list, and a server of `2c31e40` then showed `closed` (`slow_store_fails_list.py`) | An owner has 5 s, as for a status. It marks an unconfirmed entry in `fill_error`, which that release displays | `owner_without_group_confirms_its_list_on_a_slow_store` |
| The same check saw `closed` in 3% of the lists around a drain, as neither end of a handover had reported the tenant (`list_shows_moving_tenant_closed.py`) | The list asks the last known owner for the route, and repeats its round if that names an owner | `list_follows_a_handover_between_the_replies_of_two_servers` |
| A model-run check of that fix, which caused it, saw a deleted tenant as `unconfirmed` after its creation, undeletion or import, without any fault (`recreated_tenant_is_unconfirmed.py`). The former owner's route table still named that server | A closing replica leaves its log's route in the table. A server of `2c31e40` does not, so if one names itself and has not reported the tenant, the list reads the log | `list_shows_a_recreated_tenant_as_closed`, and the case with `--mixed` |
| A model-run check of the `unconfirmed` state saw that again after the former owner's restart, which clears its route table (`restart_makes_recreated_tenant_unconfirmed.py`). The list trusted any route for 30 s, also one from before the owner stopped | Only a read of the log after that owner stopped is reused, for 30 s. If the log names another owner or none, the list repeats its round once, so that a successor's tenant does not appear `closed` | `list_shows_a_recreated_tenant_as_closed_after_its_former_owner_has_restarted`, `list_asks_the_successor_that_it_finds_in_the_log`, bounded by `successive_lists_share_a_read_of_a_lost_groups_log` |
| The same check saw it beside a server of `2c31e40` with 1 s of store latency, as every list cancelled its read of the log after 2 s | The reads have 10 s | `slow_store_keeps_recreated_tenant_unconfirmed.py`, which needs that release. The first test of the previous row also runs on a slow store |

`replaced_owner_does_not_report_its_old_status` used to accept the wrong `closed`, as it compared only the epoch and txid. It now requires the error, and makes that comparison after the partition. `loss_is_accepted_only_for_the_epoch_of_the_command` now reads its epoch as the command does; its assertions are unchanged.

## The list states only what an owner confirmed

The table's fixes of the list each predicted one more case, and the next section has those that were left. All came from deriving `closed` and `unconfirmed` from cached routes, probes and log reads. Those are deleted, with the relayed lists: 309 lines became 55. The list makes one round of calls, and shows every tenant without a confirmed report as `no_owner_reported`, with a null `durability`, which had been a false `bucket`. `tests/cluster/tenant_list.rs` replaces the table's tests of the list, and the four cases of false `closed` and `unconfirmed` states are gone.

The cost is that the list no longer tells a closed tenant from an unavailable one; the tenant's own status does. Omitting the unknown fields was rejected, since scripts, ours included, read their documented zeros.

## A sweep during a deletion's seal

A sweep withdraws its request if the log has no deletion yet. If a stopped owner's seal was in transit then, a status showed the tenant, and the deletion landed later. A deletion now also writes `T/deletion-EPOCH`, which only its tombstone removes, and a status settles the tenant if either object exists. That costs a deletion one concurrent PUT, and such a status one concurrent GET. The test is `status_settles_a_dead_owners_deletion_after_a_sweep`.

## What remained before that

- The list shows a tenant as `closed` if the listing server has no route for it, and its owner is cut off from that server and its relays, or lost with its `replicated` group. Only the log names such an owner. Reading every closed tenant's log takes dozens of requests each, at every poll of the status page. Marking all closed tenants whenever any server is silent would hide the affected ones among them. I rejected both by reading.
- Sealing after every stopped owner would settle each deletion without a marker, but the status page would then open every tenant that it shows after a crash of the cluster.

By reading, a closed tenant can still be `unconfirmed` in two cases, which have no test: if the list cannot read its log in time, and for 30 s after a list found it without a successor, if this server has not learned of its recovery since.

A model-run check showed the first on a healthy store. After 400 `replicated` tenants were deleted, 7 of 8 servers restarted and the tenants undeleted, a list showed 113 to 133 as `unconfirmed`, and the third list was right. `refresh_unsealed_routes` starts reads for only 2 s, eight at a time: about 100 logs at 30 to 80 ms. No fix was attempted: a longer period would slow the lists of the status page after the loss of many groups.

An owner that no server reaches, and that misses the 4 s probe of the bucket, counts as stopped. The list keeps that result until the owner answers a ping. The list settles no deletion.

## Cost

- One LAN round trip.
- In a store outage a `bucket` tenant has no status, just as it has no reads. Two earlier fixes let its owner answer without proof after 1 s, but an owner cannot tell an outage from its own partition.
- If the log names a dead owner that is still registered, and no successor appears, `closed` takes 4 s and a PUT, a GET and a DELETE. With an unregistered owner it takes one listing. If that PUT is denied, the status is `UNAVAILABLE`.
- A status opens a `replicated` tenant whose owner has stopped, and a `bucket` one with a request for a sweep or a staged restore. If a live member cannot take over, it fails after 20 to 30 s.
- A list takes one more listing, and a confirmation for each open tenant, which is that of a read. It waits 2 s for a failover, and once for 4 s after the loss of an owner that nobody succeeds.
- While a running owner is unreachable, each list takes 2 s, and 5 s once in 10 s. While an owner has no proof, each takes 5 s. It starts reads of the logs of lost groups for 2 s, eight at a time, and waits up to 10 s in all. Each such log is read by the first list, and then once in 30 s. While GETs stall, a list can therefore take 10 s longer, where it took 2 s.
- The CLI of `2c31e40` cannot parse a list while that has an `unconfirmed` tenant. It accepts only three states, and each would be false.

The fixture of `tests/detection.rs` asked for the status at the instant of its faults. It now asks 1 s earlier, and the faults still begin at 15 s. That instant matters: the witness answers in 48 ms if the pings of each whole second meet the fault, and in 79 ms at the other phases that I tried.
