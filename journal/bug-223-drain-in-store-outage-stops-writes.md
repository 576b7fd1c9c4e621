# Bug 223: a drain during a store outage stopped a replicated tenant's writes

- **Found by:** a model-run check of the core.
- **Case:** `tests/cases/groups/drain_in_store_outage_stops_writes.py`, also with `--sigterm`.
- **Symptom:** with all three members up, writes had gaps of 15 s, and some failed with `OVERLOADED`. Nothing was lost.
- **Cause:** `quiesce` took the write lock and then waited 15 s for the bucket. A drain repeats that up to eight times.
- **Fix:** for a replicated group, `quiesce` first waits until the store takes a test write and has the commits so far.
  Handovers, deletions and restores all pass there. An outage that begins just after that check still stops writes once.
- **Test:** `drain_in_a_store_outage_does_not_delay_replicated_writes`.
- **Failing reads:** a later model-run check let the store take PUTs and fail GETs or listings
  (`drain_without_store_reads_stops_tenant.py`). The standby ended a working group's epoch, and could not finish the
  takeover. `wait_until_writable` now also needs a successful read of the log on a standby or a draining server, and a
  server that can write asks its peers for a GET and a listing too.
  Its tests are `drain_without_store_reads_does_not_stop_a_replicated_tenant`
  and `stalled_owner_is_not_replaced_without_store_reads`. `owner_that_alone_has_no_listings_is_drained` bounds the check.
  A handover without a drain can still hold the write lock for the 12 s after which the standby declines.
- **Cost:** one test write, at most one more log record and one store round trip, during which writes go on.

## Slow reads prevented a failover (fixed)

- **Found by:** a model-run check of the fix for failing reads, which caused it.
- **Symptom:** with listings or GETs above 500 ms, a server whose PUTs failed kept its tenant, and no write succeeded.
- **Cause:** `ProbeWrite`, which a failover uses too, also required prompt reads.
- **Fix:** `ProbeWrite` only writes again. The reads are `ProbePrefixReads`, which only `wait_until_writable` sends, on a
  server whose own test write has succeeded and that is not cut off. Peers of protocol version 2 are not asked.
- **Test:** `tests/cases/groups/slow_listings_prevent_failover.py`, also with `--get` and `--standby`.
- **Cost:** one more call to each candidate, after a wait of 1.5 s.

## A standby that alone has no listings (open)

- **Found by:** the same check.
- **Case:** `tests/cases/groups/drain_to_standby_without_listings.py`, an expected failure.
- **Symptom:** after the owner's drain or SIGTERM, reads and writes fail until the fault ends. Nothing is lost.
- **Cause, by reading:** a healthy peer ends the standby's `wait_until_writable`, so the standby ends the epoch. It then
  passes the tenant on only if its PUTs or GETs fail.
- **Not tried:** passing a tenant on for failing listings. A stricter wait could delay a failover.
