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

## What remains

- If the store answers with 403, the fallback fails at once. That check saw 7 or 8 requests fail during 1 s of resets.
  In 5 of 12 runs a write got `OUTCOME_UNKNOWN`; by reading, a reset met it in flight and its retry failed like the others. The
  expected failure accepts that code, and checks the row count against each write's result.
- As a symmetric partition ends in a store outage, a server can wrongly log that others reach the store.
