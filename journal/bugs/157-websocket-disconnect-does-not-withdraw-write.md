# Bug 157: A WebSocket client's writes ran after it had disconnected

- **Found by:** a model-run check of the core.
- **Cases:** `tests/cases/clients/websocket_disconnect_does_not_withdraw_write.py` (also `--lock`).
- **Symptom:** an INSERT waits for the write lock, and its client disconnects. A read 2.5 s later shows no
  row, the client repeats the INSERT, and there are two rows. With `--lock`, abandoned writes also keep a
  new write waiting. Over HTTP (`--control`) the write is withdrawn.
- **Cause:** `Router::open_stream` spawns `serve_stream` as a detached task. A close frame or a read error
  only ended `read_messages`. Nothing dropped the running backend call or the queued jobs.
- **Fix:** a close frame, the end of the input or a failed write cancels `SocketState::disconnect`. Each stream then
  drops its call and its queue, and closes its backend stream.
  - When the server closes the connection, it still answers what it has accepted (bug 32). It now goes on reading
    meanwhile, to see a disconnect.
  - It cannot read after an invalid frame, or while unanswered requests fill the window. It then pings every 100 ms,
    so that a closed socket fails a write. A close frame behind unread requests counts once it is read.
- **Tests:** `sql::tests::websocket_disconnect`.
- **Cost:** a client that closes its socket without awaiting a response can no longer count on the write. The fix caused
  [bug 193](193-killed-websocket-client-keeps-write-lock.md).
