# Bug 149: a lone CREATE TEMP was acknowledged and discarded

- **Found by:** a model-run check of the clients.
- **Cases:** `tests/cases/clients/lone_temporary_table_is_discarded.py`.
- **Symptom:** with `@libsql/client`, a DELETE that was meant for a temporary copy emptied the main table of that name.
- **Cause:** the client closes its stream after each statement, and `find_discarded_state` ignored temporary objects.
- **Fix:** it reports them with `STREAM_STATE_DISCARDED`, like a lone pragma. A request that fails by itself keeps its own error.
  A script that also runs other statements succeeds, as those may be the object's only use.
- **Tests:** `transaction::only_state_that_no_statement_uses_counts_as_discarded`.
- **Cost:** on a WebSocket, such a statement waits for a `close_stream` as a lone pragma does.
