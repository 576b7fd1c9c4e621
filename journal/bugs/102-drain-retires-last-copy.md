# Bug 102: `drain` succeeded for a server with the only copy of commits

**Found by** a model-run check of the operator's tools.

**Cases:** `tests/cases/replication/drain_retires_last_copy_of_commits.py`.

**Symptom.** After the owner and the standby were lost, or all three members had restarted, `drain` exited with 0. Discarding the disks then lost every unshipped commit.

**Cause.** A drain handed over what the server owned, and asked live owners to replace it. It ignored their results and its own write-ahead log.

**Fix.** It then asks for a successor to each replicated epoch of which it holds entries or is a member, and fails unless all have ended within 20 s. A shutdown does not wait for this, since it keeps the disk.

**Tests.** `drain_ships_the_only_copy_of_commits_or_fails` in `crates/pagefill-cluster/tests/group_health.rs`.

**Cost.** A drain fails in a store outage if the server is in a replicated group.
