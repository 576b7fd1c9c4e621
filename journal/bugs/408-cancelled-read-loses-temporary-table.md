# Bug 408: `STATE_LOST` followed a cancelled read

- **Status:** fixed.
- **Found by:** a model-run check of the connectors.
- **Symptom:** after one interrupted query outside a transaction, a connection with a temporary table failed every statement.
- **Cause:** the server closed the stream of every request that got no response, and the client had no newer baton.
- **Fix:** a request outside a transaction that only has queries reserves its stream. If it ends without a response, the stream is suspended again under the same baton. The next request with that baton waits for it.
- **A race in the first fix:** the client settles the cancelled request concurrently with its next one, and the settlement closed the baton's stream. The case failed in 7 of 14 runs on a loaded machine. A settlement now closes that stream only if it is in a transaction or holds a cursor's rows.
- **A response that has already left:** an answered request uses up its baton, since an earlier write with that baton could otherwise run after it. So the settlement of an answered query gives the stream its previous baton again, and a connection with temporary objects waits for that before its next request. Repeating the query under its key was rejected, because an owner keeps such a response for only 10 s.
- **A rolled-back temporary table:** the client assumed that it still existed, and reported its loss after a failover. A rollback now keeps only the objects that a request may have committed.
- **Limit:** a cursor has no key, so one that is cancelled while its rows arrive still loses the stream.
- **Tests:** `cancelled_query_keeps_its_stream_and_cancelled_write_ends_it`, `settlement_keeps_a_stream_outside_a_transaction`, `settlement_of_an_answered_query_restores_only_its_own_baton`, `temporary_table_survives_a_query_that_is_cancelled_after_its_response`, `rollback_loses_no_state_unless_a_temporary_table_was_committed`, and in `tests/cases/clients/` `cancelled_read_loses_temporary_table.py` and `rolled_back_temporary_table_loses_state.py`.
- **Expected failure:** `tests/cases/clients/cancelled_cursor_loses_temporary_table.py`.
