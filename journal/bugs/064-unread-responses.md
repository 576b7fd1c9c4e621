# Bug 64: unread responses had no limit, and stalled clients stayed connected

- **Found by:** a model-run check of overload.
- **Cases:** `tests/cases/overload/unread_responses_exhaust_memory.py`,
  `tests/cases/overload/stalled_http_clients_are_never_closed.py`.
- **Symptom:** 257 clients that did not read their results took a server past 6 GB. Frozen clients kept their
  cursors' temporary space for good.
- **Cause:** admission ended when a response was built. Only the request's header had a timeout.
- **Fix:** requests and responses of over 64 KiB hold a reservation in `BufferBudget` until they are freed: 2
  GiB for a server, and half of that for a tenant. It refuses and never waits, so a COMMIT gets through. A
  response that does not fit is dropped, with `OVERLOADED`, or `OUTCOME_UNKNOWN` if its request may have
  committed. `ClientSocket` and `read_body` end a connection that makes no progress for 620 s.
- **Tests:** `sql::tests::slow_clients`.
- **Cost:** each request is copied once, so that it can be classified if its response is dropped. A tenant
  with over 1 GiB in transit gets errors for large messages.
