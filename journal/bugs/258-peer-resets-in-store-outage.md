# Bug 258: a connection reset in a store outage failed a `replicated` tenant's requests

- **Found by:** a model-run check of an earlier check's lead.
- **Case:** `tests/cases/object_store/peer_resets_in_store_outage.py`.
- **Symptom:** after 1 s of resets on all peer connections, six requests waited about 10 s and failed with `UNAVAILABLE`.
  The group had long been working again. Nothing was lost.
- **Cause:** once its call to the owner had failed, a router waited only for a fallback candidate, which needed the store
  to open the tenant.
- **Fix:** meanwhile it pings a replicated group's owner every 500 ms, and calls it again once it answers. Only reads and
  lookups are repeated that way. The case's slowest request took 1.5 s.
- **Test:** `requests_return_to_the_owner_after_connection_resets_in_a_store_outage`.
- **Cost:** those pings, during a fallback of over 500 ms.

## An owner that refused was not called again (fixed)

- **Found by:** a model-run check of the fix above.
- **Case:** `tests/cases/replication/refusing_owner_is_not_retried.py`.
- **Symptom:** after a peer partition of 6 s in a store outage, 4 to 10 waiting reads failed up to 10.5 s after its end.
- **Cause:** the owner counted as cut off and refused them, and the router repeated only a call that had failed.
- **Fix:** a refusal counts too. The wait for a fallback's silence continues across these calls, so that an owner that
  keeps refusing cannot prolong it.
- **Tests:** `read_returns_to_an_owner_that_refused_it_in_a_store_outage` and
  `refusing_owner_does_not_prolong_the_wait_for_a_silent_fallback`. With replies of 80 ms that wait takes 150 to 170 ms, and
  230 to 295 ms if a refusal restarts it. With immediate replies the difference is at most 10 ms.
- **Cost:** a refusing owner receives each waiting request again every 500 ms.

## A store that denies requests (fixed)

- **Case:** the first one, with `--denied`.
- **Symptom:** 7 or 8 requests failed during 1 s of resets, some writes with `OUTCOME_UNKNOWN`.
- **Cause:** if the store answers with 403, the fallback fails at once, and its error ended the wait for the owner.
- **Fix:** after a fallback's `UNAVAILABLE`, the router keeps pinging and calling a replicated group's owner until 5 s after the round began.
  That left three failed reads: the owner reported its failed probe of the log at once. It now holds that error for 5 s, in which its peers can confirm the read.
- **Cost:** if that owner is dead and no other server can take over, the error takes 5 s where it came sooner.

## What remains

- While the store denies requests, resets that last over 5 s still fail the requests that have waited that long. The expected failure is `tests/cases/object_store/long_peer_resets_in_denied_store.py`.
- As a symmetric partition ends in a store outage, a server can wrongly log that others reach the store.
