# Bug 408: `STATE_LOST` followed a cancelled read

- **Status:** fixed, unless the response has already left the tenant's owner when the client cancels.
- **Found by:** a model-run check of the connectors.
- **Symptom:** after one interrupted query outside a transaction, a connection with a temporary table failed every statement.
- **Cause:** the server closed the stream of every request that got no response, and the client had no newer baton.
- **Fix:** a request outside a transaction that only has queries reserves its stream. If it ends without a response, the stream is suspended again under the same baton. The next request with that baton waits for it.
- **A race in the first fix:** the client settles the cancelled request concurrently with its next one, and the settlement closed the baton's stream. The case failed in 7 of 14 runs on a loaded machine. A settlement now closes that stream only if it is in a transaction or holds a cursor's rows.
- **What remains:** an answered request still uses up its baton. Otherwise an earlier write with that baton could arrive late, and run after the read. A client that drops such a response gets `STATE_LOST`, as before.
- **Test:** `cancelled_query_keeps_its_stream_and_cancelled_write_ends_it`, `settlement_keeps_a_stream_outside_a_transaction`, and `tests/cases/clients/cancelled_read_loses_temporary_table.py`.
