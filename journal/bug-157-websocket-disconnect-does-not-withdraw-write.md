# Bug 157: A WebSocket client's writes run after it has disconnected

- **Status:** open. No fix has been attempted.
- **Found by:** a model-run check of the core.
- **Case:** `tests/cases/clients/websocket_disconnect_does_not_withdraw_write.py`, an expected failure.
- **Symptom:** an INSERT waits for the write lock, and its client disconnects. A read 2.5 s later shows no
  row, the client repeats the INSERT, and there are two rows. With `--lock`, abandoned writes also keep a
  new write waiting. Over HTTP (`--control`) the write is withdrawn.
- **Cause:** `Router::open_stream` spawns `serve_stream` as a detached task. A close frame or a read error
  only ends `read_messages`. Nothing drops the running backend call or the queued jobs.
- **Proposed fix:** cancel both on a close frame, a read error or a write error, and then close the backend
  stream so that its transaction is rolled back. When the server closes the connection, it must still answer
  the requests that it has accepted (bug 32).
