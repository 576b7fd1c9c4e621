# Bug 407: WebSocket requests shared one response limit

- **Status:** fixed.
- **Found by:** a model-run check of the design.
- **Case:** `tests/cases/clients/websocket_requests_share_response_limit.py`.
- **Cause:** requests that arrived together were merged into one pipeline, and so shared its limits and its errors.
- **Fix:** each request is a pipeline of its own. Only a `close_stream` joins the request before it, which lets any server
  answer a read.
- **Cost:** writes that a client sends on one stream without waiting commit one after another. `@libsql/client` sends one
  request and `close_stream`, or awaits each statement of a transaction, so it is not affected.
