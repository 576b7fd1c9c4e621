# Bug 507: an idle transaction was not replayed before a read-only cursor

- **Status:** fixed.
- **Found by:** reading, and then a test.
- **Symptom:** through the proxy, a transaction that was idle for 0.5 s at a failover got `STREAM_EXPIRED` if its next request was a cursor.
- **Cause:** an idle transaction is replayed only if its route or epoch has changed, and the response to a cursor has neither.
- **Fix:** after a cursor has found its stream lost, the client fetches both with an empty pipeline.
- **Test:** `idle_relayed_transaction_is_replayed_before_a_cursor`.
