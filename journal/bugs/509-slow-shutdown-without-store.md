# Bug 509: a shutdown without the store or peers took 15 to 60 s

- **Status:** fixed.
- **Found by:** a model-run check of operations (`journal/suspects-operations.md`).
- **Case:** `tests/cases/replication/shutdown_without_store_or_peers.py`.
- **Cause:** four rounds of handovers, the deletion of the member record and the upload of the usage each waited out a timeout
  of their own. Without peers, the last requests were routed for 15 s.
- **Fix:** from its first second on, a shutdown probes the store. After 8 s without an answer it skips all of those steps, and its
  tenants fail over. Once the server has stopped, a request is routed for 3 s more.

  | Fault, under writes (one run each) | Before | After |
  |---|---|---|
  | The store is down | 60 s, status 1 | 12.9 s |
  | The store is stalled, `replicated` | 60 s, status 1 | 9.8 s |
  | Only this server lacks the store | 18.8 s | 9.3 s |
  | No peer is reachable | 15.9 s | 5.6 s |
  | All servers stop together | 15.2 s | 4.2 s |

- **Tests:** `crates/pagefill-cluster/tests/cluster/shutdown.rs`.
- **Cost:** in an outage, a `replicated` tenant loses its member after 9 s instead of 60 s, and an outage of 9 to 60 s turns a
  handover into a failover. A request that a peer has accepted still takes its own time.
