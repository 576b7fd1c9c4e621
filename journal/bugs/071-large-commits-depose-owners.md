# Bug 71: large commits on a busy link deposed healthy owners

**Found by** a model-run check against real TCP under a traffic shaper.

**Cases:** `tests/cases/object_store/large_commits_on_busy_link_move_tenants.py`.

**Symptom.** Four commits of 250 MB over 250 Mbit/s caused 8 moves and 2,250 MB of uploads, and none committed.

**Cause.** The owner's test write waited in the tenant's own queue behind the segments, so the store seemed to refuse this server alone. Each segment's timeout and hedge assumed that it had the link to itself.

**Fix.** The test write has connections and queues of its own. The segments of a large commit are timed like those of an import: by all bytes in flight, and by how long the latest upload took.

**Tests.** `slow_upload_of_a_large_commit_moves_no_tenant` in `crates/pagefill-cluster/tests/group_health.rs`; `segments_of_a_large_commit_that_share_a_slow_link_are_each_sent_once`. The case now commits all four in 34 s, with 1,013 MB and no move.

**Cost.** Until one large upload has finished on a server, a stalled segment is repeated later than before. A client still waits for 15 s plus 1 s for each 10 MB, and then gets `OUTCOME_UNKNOWN` while the upload goes on.
