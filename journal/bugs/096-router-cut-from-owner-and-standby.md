# A server that reached neither owner nor standby failed every write

**Found by** a model-run check of the core.

**Cases:** `tests/cases/replication/router_cut_from_owner_and_standby.py`.

**Symptom.** Each write through that server failed after 15 s, although it reached the witness and its `/health` was 200.

**Cause.** Only the standby was used as a relay.

**Fix.** Otherwise the first candidate whose last ping was answered relays the request.

**Tests:** `write_is_relayed_while_its_router_reaches_neither_owner_nor_standby` in `crates/pagefill-cluster/tests/late_requests.rs`.

**Cost.** None.
