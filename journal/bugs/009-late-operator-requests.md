# Operators' requests that ran late

**Found by** a model-run check of replica groups and client histories.

**Cases:** `tests/cases/administration/delayed_level_change_is_applied_again.py`, `tests/cases/administration/delayed_level_change_reverts_later_one.py`, `tests/cases/backup/late_restore_discards_later_writes.py`, `tests/cases/administration/late_accept_data_loss_hits_later_outage.py`, `tests/cases/administration/late_retention_change_deletes_history.py`, `tests/cases/upgrade/rolling_upgrade_under_load.py`.

**Symptom.** A level change, restore, deletion, `accept-data-loss` or retention change took effect seconds after its command had ended, and undid later commands and writes.

**Cause.** A forwarded request had no deadline. A closed socket goes on sending its bytes, so the kernel delivered the first attempt once a partition healed. An unchanged level or retention wrote nothing, and so did not fence an earlier write that was still on its way to the store.

**Fix.**

- Protocol version 3 gives each write, operation, restore, deletion and drain a lease (`request_lease.rs`): a deadline at most 2 s ahead, which the sender renews while it waits. The receiver checks it on arrival, and again just before the change. After a lost reply, the sender answers only once the last deadline has passed.
- The deadline is on the receiver's clock. Every response carries a reading of it, from which the sender computes a lower bound. I rejected the store's clock: it has a resolution of 1 s, and one wrong `Date` would extend a lease.
- A relay passes on only what is left of the lease that it has received.
- Peer sockets have a linger time of zero, so a connection that is given up sends nothing more. This also protects a receiver of version 2, which has no leases.
- A level change waits for an undecided seal, even if the level looks right.
- `accept-data-loss` runs on the server that gets the command, and the peer message is refused.
- `set_retention` always writes a new revision.

An epoch in the message would not have been enough: a failed restore ends no epoch.

**Tests:** `crates/pagefill-cluster/tests/late_requests.rs`, and `settings::unchanged_retention_fences_a_delayed_change` in `pagefill-storage`.

The last case upgrades five servers of `2c31e40` one at a time under load, with kills and cut links in between. Of 58,206 writes, 17 lost their connection to a killed server and none failed otherwise, was lost or was repeated.

**Cost.** An operator's command that lost a reply takes up to 2 s longer. A request sends a small message for each 500 ms that it runs. Once every server supports version 3, the write version rises and the previous release no longer starts. Until then, a request that a server of version 2 sends, relays or runs has no deadline.
