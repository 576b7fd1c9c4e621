# Bug 6: one damaged or old write-ahead log discarded commits that two disks held

**Found by** a model-run check of the known issues and of the cluster.

**Cases:** `tests/cases/local_disk/damaged_wal_hides_acknowledged_commits.py`, `tests/cases/local_disk/late_mark_hides_rolled_back_wal.py`.

**Symptom.** With the owner and the standby paused, the witness restarted on a truncated, bit-flipped or rolled-back log. The tenant opened with 1 of 20 rows, for good.

**Cause.** One restarted log sufficed once the group was fenced. A bad last batch counted as a torn write. The mark that detects an old copy was an unconditional PUT, which a delayed one could move backwards.

**Fix.**

- A successor that is no member needs a running member, two restarted logs, or one log and an answer from all three. A server that returns without its log has answered. The servers already replied so, and no message changed.
- After each sync, the batch's number is written to a third file, without a sync. A log that ends before it is damaged. After a power loss that file may be old, and the other two rules remain.
- The mark is replaced by compare-and-swap.

Requiring two logs alone would end automatic recovery from two lost disks. Requiring all three would stop a tenant after every power failure that one server does not survive. Two undetected old copies can therefore still decide against a silent third.

**Tests.** `old_copy_of_one_log_does_not_decide_while_a_member_is_silent`, `two_logs_decide_without_the_third_member` and `accepted_loss_of_two_servers_keeps_the_commits_of_the_third` in `crates/pagefill-cluster/tests/recovery.rs`; `damage_to_the_last_synced_batch_is_detected`; `earlier_process_does_not_replace_the_mark_of_a_later_one`. The model check used to excuse any loss once an old log had donated. It now excuses only the cases above, and finds the planted bug `SilenceAnswers`. The tests of torn writes now leave the third file as a crash would.

**Cost.** Availability: if two servers are gone and the third has restarted, an operator must start replacements or run `accept-data-loss`, which then loses nothing. One unsynced write for each batch.
