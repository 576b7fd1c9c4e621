# Bug 19: ROLLBACK on a WebSocket reset the stream's pragmas

- **Found by:** model-run checks of SQL and of request histories.
- **Cases:** `tests/cases/sql/websocket_rollback_resets_pragmas.py`.
- **Symptom:** after `OVERLOADED`, the advised ROLLBACK and retry ran with foreign keys on again, and a DELETE
  cascaded.
- **Cause:** a ROLLBACK after any failed pipeline was answered by the front end, which dropped the baton and
  went on with a new connection.
- **Fix:** the ROLLBACK goes to the backend with the baton, so a stream that has survived keeps its state. If
  the stream is gone and a statement of it has set a pragma or created a temporary object (`StreamEffects`),
  the ROLLBACK succeeds and every later statement fails with `STREAM_EXPIRED`. The front end decides this from
  the text, because the baton does not say what its state consists of, and an owner of the previous release
  could not add that.
- **Tests:** `websocket_failures::rollback_keeps_the_pragmas_of_a_stream_that_has_survived` and
  `stream_that_has_lost_its_pragmas_or_temporary_objects_stays_expired`.
- **Cost:** such a client must open a new stream, also if it had set the pragma back, or had created its
  temporary table inside the lost transaction.
