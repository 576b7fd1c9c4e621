# A stuck start hung its peers, and a shutdown hung an open

**Found by** a model-run check of replica groups and client histories.

**Cases:** `tests/cases/replication/server_stuck_in_start_hangs_cluster.py`, `tests/cases/replication/sigterm_during_open_hangs_request.py`.

**Symptom.** While one server was stuck in its start, the others' admin API and shutdown hung. And SIGTERM during an open left the read unanswered, so the server exited with 1 after 60 s.

**Cause.** A server that had not joined answered pings and held every other message, so nobody gave up on it. An open that ended after the shutdown made a replica whose tasks never ran.

**Fix.** From 2 s after its start, a server that has not joined rejects messages, and its pings report it as cut off so that no group chooses it. It still answers them, or a duplicate would take its node id. A stopping server refuses its reads and takeovers, and the router tries the next server.

**Tests:** `server_that_is_stuck_in_its_start_holds_up_no_other` and `read_is_answered_if_its_server_shuts_down_while_it_opens_the_tenant` in `crates/pagefill-cluster/tests/bounded_waits.rs`.

**Cost.** None.
