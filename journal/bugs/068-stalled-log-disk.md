# Bug 68: a stalled log disk grew memory, and two of them blocked commits

**Found by** a model-run check of replica groups.

**Cases:** `tests/cases/local_disk/stalled_wal_disk_grows_memory.py`, `tests/cases/local_disk/two_stalled_peer_disks_block_writes.py`.

**Symptom.** A member whose sync blocked kept every later commit in memory. With both peers blocked, commits never went to the bucket.

**Cause.** The writer's queue held its own copies of the entries, which a release did not drop. A peer answers entries only after its sync, and the owner ships only what a peer has answered.

**Fix.** The queue holds one index for each tenant, into the entries that releases trim. Once persistence is overdue and no peer has answered, the owner sends an empty `Append` every 20 ms, which a peer answers at once with what it has received. Peers of the previous release answer it too.

A member with a stalled disk stays in its groups, whose commits then take the bucket's latency. Replacing it needs a new field in the ping's reply.

**Tests.** `released_entries_leave_memory_while_the_writer_is_stalled` in `crates/pagefill-cluster/src/wal.rs`; `replicated_commits_go_to_the_bucket_while_both_peers_disks_stall` in the black-box tests. In the case, the owner ends at 137 MiB instead of 1,247 MiB.

**Cost.** None while a peer answers within 20 ms.
