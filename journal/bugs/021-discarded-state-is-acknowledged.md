# Bug 21: discarded state and unfinished transactions were acknowledged

- **Found by:** model-run checks of the known issues and of related data paths.
- **Cases:** `tests/cases/clients/websocket_failed_begin_in_batch_autocommits.py`,
  `tests/cases/sql/discarded_stream_state_is_not_reported.py`,
  `tests/cases/sql/unfinished_transaction_is_acknowledged.py`,
  `tests/cases/sql/websocket_refused_begin_autocommits.py` (also `--expired-token`).
- **Symptom:** a lone BEGIN or pragma succeeded in `v1/execute`, or over WebSocket if `close_stream` came
  late. `BEGIN; INSERT` and a close succeeded and stored nothing. After a refused BEGIN on a WebSocket, the
  rest autocommitted.
- **Cause:** `v1` was exempt from the check, a WebSocket waited 200 ms for the close after a pragma and not at
  all after a BEGIN, and a close never looked at what it rolled back. A refusal did not fail its stream.
- **Fix:** `v1` runs the same check. The session fails the writes of a pipeline that its close rolls back,
  unless the pipeline has a COMMIT or ROLLBACK, whose own result then tells. On a new WebSocket stream the
  server pings: the pong follows whatever the client has already sent, so no fixed wait has to guess the
  delay. A client that awaits the response and only then closes cannot be told, as the response is already
  sent. A refused request now fails its stream, like a lost one,
  and so does a batch or sequence that was to open a transaction and has not.
- **Tests:** `close::writes_that_a_close_rolls_back_fail`, and
  `lone_statement_fails_if_the_close_was_sent_before_the_pong` and
  `version_1_reports_state_and_writes_that_its_close_discards` in the server's `websocket_failures`, with
  `statements_after_a_refused_or_failed_begin_do_not_autocommit` and
  `transaction_with_a_statement_whose_token_was_refused_cannot_commit`.
- **Cost:** one round trip for a lone BEGIN on a new WebSocket stream, or 1 s once for a client that ignores
  pings. Django's `loaddata`, which sends the pragma to `v1/execute`, now fails; its migrations do not send
  it.
