# Bug 8: `accept-data-loss` discarded the commits of running servers

**Found by** a model-run check of replica groups and of the cluster.

**Cases:** `tests/cases/replication/stale_member_record_hides_donor.py`, `tests/cases/replication/isolated_server_accepts_loss_of_live_group.py`, and of bug 9, `tests/cases/administration/late_accept_data_loss_hits_later_outage.py`.

**Symptom.** The command left 0 or 1 of 20 rows although a member was running with its log. A delayed attempt did the same in a later outage.

**Cause.** A successor asked only the first listed process of a server for its log. The command took 2 s of silence on the peer links for a loss. Its message named no epoch.

**Fix.**

- Every listed process of the server is asked. `drain` picks the one that answers.
- The command asks each member again. For each silent one it writes a notice to all of that server's processes, and refuses if one deletes it within 8 s or answers a ping. The state machine gives up only the members that were checked.
- A server that could not read its log has not answered for it.
- The server that gets the command takes over itself, so no peer message carries it. The command line reads the epoch first and sends it along.

A frozen server cannot be told from a stopped one; `--yes` vouches for that. The first case now also starts the wiped standby, since one log no longer decides alone (bug 6).

**Tests.** `record_of_a_dead_process_does_not_hide_the_log_of_the_running_one`, `loss_is_not_accepted_while_a_silent_member_is_running`, `loss_is_not_accepted_while_a_running_member_cannot_read_its_log` and `loss_is_accepted_only_for_the_epoch_of_the_command` in `crates/pagefill-cluster/tests/recovery.rs`.

**Cost.** The command takes 8 s longer when a member is silent.
