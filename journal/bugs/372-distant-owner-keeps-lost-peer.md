# Bug 372: a distant owner never replaced a lost peer

- **Status:** fixed.
- **Found by:** a model-run check of delayed links.
- **Case:** `tests/cases/replication/distant_owner_does_not_replace_lost_peer.py`.
- **Symptom:** with a round trip of 150 ms or more between servers, the tenant stayed without replication beside a spare server.
- **Cause:** a candidate had to answer within a fixed 100 ms.
- **Fix:** the timeout adds the jitter margin and the candidate's hedge timeout, up to the 400 ms after which a peer is dead.
- **Rejected:** 400 ms throughout. A write that waits for the replacement of two silent peers would wait that long for them
  as candidates.
- **Test:** `distant_owner_replaces_a_lost_peer`, at 150 to 300 ms.
