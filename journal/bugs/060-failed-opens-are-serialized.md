# Failed opens ran one at a time

**Found by** a model-run check of client histories.

**Cases:** `tests/cases/replication/failed_opens_are_serialized.py`.

**Symptom.** Requests for a deleted tenant got their 404 at 18 a second, in a queue without bound. With a stalled store, N requests failed after 10, 20, ... N times 10 s.

**Cause.** Each waiter for the tenant's directory lock repeated the open that had just failed. Listings of the members had the same flaw.

**Fix.** The lock holds the last failure. A waiter takes a failure of the store that ended after it arrived. It takes any other, such as an absent tenant, only if that open also began after it arrived, so a tenant that was just created is found. Listings share their failure likewise.

**Tests:** `requests_for_an_absent_tenant_share_their_opens` and `calls_that_wait_for_the_same_open_or_listing_share_its_failure` in `crates/pagefill-cluster/tests/bounded_waits.rs`.

**Cost.** A request that joins an open just before it times out fails without a try of its own.
