# Bug 223: a drain during a store outage stopped a replicated tenant's writes

- **Found by:** a model-run check of the core.
- **Case:** `tests/cases/object_store/drain_in_store_outage_stops_writes.py`, also with `--sigterm`.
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
  server whose own read has not succeeded and that is not cut off. Peers of protocol version 2 are not asked
  (`read_probe_is_not_sent_to_a_peer_of_version_2`).
- **Test:** `tests/cases/object_store/slow_listings_prevent_failover.py`, also with `--get` and `--standby`.
- **Cost:** one more call to each candidate, after a wait of 1.5 s.

## A drain stopped writes if PUTs recovered before GETs (fixed)

- **Found by:** a model-run check of the fix for slow reads, which caused it.
- **Symptom:** 8 or 9 of 80 writes failed with `OVERLOADED` (`tests/cases/object_store/drain_skips_peer_read_probe.py`).
- **Cause:** that fix asked for a peer's reads only after the server's own test write had succeeded.
- **Fix:** it asks until the server's own read has succeeded.
- **Test:** `drain_does_not_stop_writes_if_the_peers_puts_recover_before_any_gets`.

## A standby that alone has no listings (fixed)

- **Found by:** a model-run check of the fix for failing reads.
- **Case:** `tests/cases/object_store/drain_to_standby_without_listings.py`.
- **Symptom:** after the owner's drain, SIGTERM or crash, reads and writes failed until the fault ended. Nothing was lost.
- **Cause:** a healthy peer ended the standby's `wait_until_writable`, so the standby ended the epoch. It then passed
  the tenant on only if its PUTs or GETs failed.
- **Fix:** a server whose seal has waited 5 s also passes the tenant on if three of its reads fail while the successor's
  succeed. The requests that waited there get the successor's route, without a read of the log. A drain skips a standby
  that reports no bucket lease.
- **Tests:** `standby_that_alone_has_no_listings_passes_its_takeover_on`, `drain_skips_a_standby_that_alone_has_no_listings`.
- **Cost:** one ping for each drained tenant. A crash, or a drain in the fault's first 2 s, stops the tenant for about 7 s.

## A peer's death while GETs failed stopped writes (fixed)

- **Found by:** a model-run check of an earlier check's lead.
- **Symptom:** with all GETs stalled and a `replicated` tenant's standby killed, 10 of 70 writes got `OUTCOME_UNKNOWN`
  and 44 `UNAVAILABLE`. Nothing was lost.
- **Cause:** the owner replaced the peer once a test write had succeeded, but its seal also needed a GET of the manifest.
- **Fix:** `wait_until_writable` always waits for a GET too. Commits go to the bucket meanwhile.
- **Test:** `dead_peer_is_not_replaced_until_the_store_answers_gets`.
- **Cost:** one GET beside each such test write.

## Slow listings prevented a failover from a server without its prefix

- **Found by:** a model-run check of the fixes above, of which it was a regression.
- **Case:** `tests/cases/object_store/prefix_fault_needs_peer_reads.py`.
- **Symptom:** no write in 70 s, after a member's death, with 600 ms listings and another member without the tenant's prefix.
- **Cause:** that member passed the tenant only to a peer that could read the prefix within 500 ms.
- **Fix:** that timeout doubles with each round, up to 8 s.
- **Test:** `standby_without_gets_and_puts_passes_its_takeover_to_a_peer_with_slow_listings`.
- **Result:** the first write came after 15 s. With `--owner` it came after 12 to 13 s in three runs and 42 to 43 s in two,
  against 11 to 19 s before the regression. I have not found the cause of the slow runs. By reading, each slow listing makes
  a peer refuse test writes for 2 s, and `pass_on` needs three in a row.

## A failover from a server without the store was too slow for the waiting write (fixed)

- **Case:** `tests/cases/object_store/prefix_fault_needs_peer_reads.py --owner --latency`.
- **Symptom:** in 27 runs with 600 ms listings, the first write came after 12.6 to 16.4 s, and three runs failed a write.
  The 43 s above did not recur.
- **Cause:** the three checks of 1.5 s began only after a stall of 5 s. A peer refused test writes for 2 s after each slow
  listing, such as that of the members, and each refusal restarted the checks after a pause.
- **Fix:** the checks begin once a commit or seal has waited 1.5 s, and the move still needs the stall of 5 s. A late
  listing no longer counts as a queue in the store. When a peer refuses, the checks go on with another.
- **Result:** 7.3 to 7.5 s.
- **Test:** `owner_without_store_writes_is_replaced_in_the_documented_time`, whose limit fell from 11 to 7 s.
- **Cost:** two test writes every 2 s for a tenant whose commit takes 1.5 to 5 s.

## A standby without GETs failed the writes that waited for it (fixed)

- **Found by:** a model-run check of the fix of bug 260. `287791b` has it too.
- **Case:** `tests/cases/object_store/standby_without_gets_fails_writes.py`.
- **Symptom:** the standby's GETs fail below a `bucket` tenant's prefix, and the owner is killed. A successor took writes
  after 12 s, but writes that had waited got `OUTCOME_UNKNOWN` after 21 to 24 s.
- **Cause:** the successor's fence ends the standby's attempts before the standby learns the new route. A retry's lookup
  in that interval waited 10 s for a read of the log, and the router treated its error as final.
- **Fix:** a lookup ends with a redirect once its server has heard of an epoch that its own replica has not reached.
- **Test:** `writes_succeed_soon_after_a_standby_without_gets_passes_its_takeover_on`.
