# Bug 407: WebSocket requests share one response limit

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of the design.
- **Case:** `tests/cases/clients/websocket_requests_share_response_limit.py`.
- **Cause:** requests that arrive together are merged into one pipeline.
