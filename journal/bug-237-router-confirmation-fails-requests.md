# The confirmation of a write's router delayed and failed other requests

**Found by** a model-run check of recent fixes. All four parts are regressions of `70f0ed8`, a fix of [bug 33](bug-33-unknown-outcome-lands-late.md). None gave a wrong answer. The cases are in `tests/cases/history/`.

## Fixed

**A pause of a router failed all reads until its script ended** (`revoked_lease_of_live_router.py`). A read revoked the lease of a pipeline that had committed, and no renewal restored it. In an older defect, a renewal did not wake the requests that waited for that pipeline. A renewal that was granted after the wait began now ends both the wait and the revocation.

**The wait counted as a transaction's idle time** (`settling_wait_expires_transaction.py`, and `wait_for_a_silent_router_is_not_a_transactions_idle_time` in `late_requests.rs`). The stream is now resumed before the wait. So a wait that fails after 15 s also ends the stream.

**A stopping router delayed each request by 0.5 s** (`stopping_router_rejects_pings.py`). From 10 s after SIGTERM it answers pings with `Rejection::Stalled`. That also proves that its incarnation is alive, and now counts as a confirmation.

**A long transaction failed after a pause of its router** (`revoked_lease_of_live_router.py --single`). A request that has not committed stays revoked, and is refused at its commit. Its router counted that run against the routing timeout of 15 s, and sent no retry. It now excludes one such run. The transaction runs twice, and still gets `UNAVAILABLE` if the first run took over 60 s.

## Open: the owner cannot connect to a router

**Case:** `one_way_cut_delays_all_requests.py`.

**Symptom.** A router reaches the owner, which cannot connect to it. While one of its writes is registered, each request of the tenant takes about 0.5 s. A transaction of 15 inserts took over 8 s instead of 0.24 s, and 4 of 11 other writes got `OVERLOADED`. One run after the fixes above had no error, but a median read of 479 ms and writes of up to 6.1 s.

**Cause.** No ping arrives, so each statement of the write lock's holder waits for a renewal of the write that is queued behind it.

**Rejected, by reading.** Exempting the lock's holder would let it find a dead router's write absent and repeat it, after which that write would commit too. A safe fix asks for the proof on the router's own connection, which needs a new peer message. I have not built that.

## `OVERLOADED` during restarts

That is older than `70f0ed8`, and is [bug 238](bug-238-restart-abandons-http-transactions.md).
