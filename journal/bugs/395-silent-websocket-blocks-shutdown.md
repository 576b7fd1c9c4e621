# Bug 395: one silent WebSocket blocked a shutdown

- **Status:** fixed.
- **Found by:** a model-run check of clients' histories.
- **Case:** `tests/cases/replication/silent_websocket_blocks_shutdown.py`.
- **Cause:** the drain's timer started only after a pong.
- **Fix:** it starts with the drain, so such a socket closes after 7 s.
- **Elsewhere:** so did any client that stalled in its first header or in a body, or read no response, over HTTP too. In a
  shutdown, `StallTimer` now ends each of those waits within 10 s.
- **Test:** `stalled_client_does_not_block_a_shutdown`.
