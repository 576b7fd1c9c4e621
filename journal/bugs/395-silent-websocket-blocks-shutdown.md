# Bug 395: one silent WebSocket blocks a shutdown

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of clients' histories.
- **Case:** `tests/cases/replication/silent_websocket_blocks_shutdown.py`.
- **Cause:** the drain's timer starts only after a pong.
