# The confirmation of a write's router delayed and failed other requests

**Found by** a model-run check of recent fixes. All four parts are regressions of `70f0ed8`, a fix of [bug 33](033-unknown-outcome-lands-late.md). None gave a wrong answer. The cases are in `tests/cases/history/`.

## Fixed

**A pause of a router failed all reads until its script ended** (`revoked_lease_of_live_router.py`). A read revoked the lease of a pipeline that had committed, and no renewal restored it. In an older defect, a renewal did not wake the requests that waited for that pipeline. A renewal that was granted after the wait began now ends both the wait and the revocation.

**The wait counted as a transaction's idle time** (`settling_wait_expires_transaction.py`, and `wait_for_a_silent_router_is_not_a_transactions_idle_time` in `late_requests.rs`). The stream is now resumed before the wait. So a wait that fails after 15 s also ends the stream.

**A stopping router delayed each request by 0.5 s** (`stopping_router_rejects_pings.py`). From 10 s after SIGTERM it answers pings with `Rejection::Stalled`. That also proves that its incarnation is alive, and now counts as a confirmation.

**A long transaction failed after a pause of its router** (`revoked_lease_of_live_router.py --single`). A request that has not committed stays revoked, and is refused at its commit. Its router counted that run against the routing timeout of 15 s, and sent no retry. It now excludes one such run. The transaction runs twice, and still gets `UNAVAILABLE` if the first run took over 60 s.

**A cleared revocation prevented that retry** (`cleared_revocation_prevents_retry.py`), a regression of the first fix. While the refused pipeline's later statements ran, a read restored its lease, so the owner returned the refusal as a final `UNAVAILABLE`. The owner now decides by the refusal itself. A refused run still ends its stream, so on a stream with state the retry gets `STREAM_EXPIRED`.

`lapsed_leases.rs` tests the first fix and the last two. `ping_confirms_a_router_that_has_shut_down` in `late_requests.rs` tests the stopping router, directly and through a relay.

## Fixed: the owner cannot connect to a router

**Case:** `one_way_cut_delays_all_requests.py`.

**Symptom.** A router reaches the owner, which cannot connect to it. While one of its writes was registered, each request of the tenant took about 0.5 s. A transaction of 15 inserts took over 8 s instead of 0.24 s, and 4 of 11 other writes got `OVERLOADED`.

**Cause.** No ping arrived, so each statement of the write lock's holder waited for a renewal of the write that was queued behind it.

**Rejected, by reading.** Exempting the lock's holder would let it find a dead router's write absent and repeat it, after which that write would commit too.

**Fix** (`request_lease/challenge.rs`). A router that has waited 20 ms for a reply keeps a `PollChallenge` open on its own connection. An owner or relay whose ping has not succeeded in 3 ms answers it with a new number, and the router's echo confirms it. Peers of version 2 are not polled. If the router cannot reach the owner, and the owner cannot connect to the relay either, only the renewals remain. A read now [revokes](../silent-routers.md) such a write after 48 ms, once, instead of waiting 0.5 s for each renewal (`read_does_not_wait_for_a_renewal_through_a_relay_that_accepts_no_calls`).

**Tests:** `reads_are_prompt_while_a_router_that_accepts_no_calls_has_a_queued_write` and `echo_of_an_earlier_challenge_does_not_confirm_a_dead_router`, each with and without a relay.

**Result.** One run of the case, on a busy machine, had no error, a median read of 22 ms instead of 479 ms, and a median transaction of 0.5 s.

**Cost.** One message in 2 s for each pair of servers with such a wait, and one for each ping that takes over 3 ms.

## `OVERLOADED` during restarts

That is older than `70f0ed8`, and is [bug 238](238-restart-abandons-http-transactions.md).
