# Bug 258: a connection reset in a store outage failed a `replicated` tenant's requests

- **Found by:** a model-run check of an earlier check's lead.
- **Case:** `tests/cases/groups/peer_resets_in_store_outage.py`.
- **Symptom:** after 1 s of resets on all peer connections, six requests waited about 10 s and failed with `UNAVAILABLE`.
  The group had long been working again. Nothing was lost.
- **Cause:** once its call to the owner had failed, a router waited only for a fallback candidate, which needed the store
  to open the tenant.
- **Fix:** meanwhile it pings a replicated group's owner every 500 ms, and calls it again once it answers. Only reads and
  lookups are repeated that way. The case's slowest request took 1.5 s.
- **Test:** `requests_return_to_the_owner_after_connection_resets_in_a_store_outage`.
- **Cost:** those pings, during a fallback of over 500 ms.
