# Bug 509: a shutdown without the store or peers took 15 to 60 s

- **Status:** fixed.
- **Found by:** a model-run check of operations (`journal/suspects-operations.md`).
- **Case:** `tests/cases/replication/shutdown_without_store_or_peers.py`.
- **Cause:** four rounds of handovers, the deletion of the member record and the upload of the usage each waited out a timeout
  of their own. Without peers, the last requests were routed for 15 s.
- **Fix:** from its first second on, a shutdown probes the store. After 8 s without an answer it skips all of those steps, and its
  tenants fail over. A member of a `replicated` group waits for three quarters of `--shutdown-timeout`, as its exit stops a
  tenant that still works. My first fix lacked that, and `drain_in_store_outage_stops_writes.py --sigterm` found it. Once the
  server has stopped without the store or without any available peer, a request is routed for 3 s more. With that limit in
  every shutdown, `sigterm_during_open_hangs_request.py` failed.

  | Fault, under writes (one run each) | Before | After |
  |---|---|---|
  | The store is down | 60 s, status 1 | 12.9 s |
  | The store is stalled, `replicated` | 60 s, status 1 | 45.8 s |
  | Only this server lacks the store | 18.8 s | 9.2 s |
  | The same, `replicated` | 19.2 s | 19.3 s, as its last route still names it |
  | No peer is reachable | 15.3 s | 5.6 s |
  | All servers stop together | 15.2 s | 4.3 s |

- **Tests:** `crates/pagefill-cluster/tests/cluster/shutdown.rs`.
- **Cost:** in an outage, a `replicated` tenant loses its owner after 45 s instead of 60 s. For other tenants, an outage of over
  9 s turns a handover into a failover. A request that a peer has accepted still takes its own time.
