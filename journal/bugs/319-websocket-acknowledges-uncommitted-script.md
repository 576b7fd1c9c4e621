# Bug 319: a WebSocket acknowledged a script that it rolled back

- **Status:** fixed.
- **Found by:** a model-run check of users' reports.
- **Symptom:** `executeMultiple("BEGIN; INSERT ...")` succeeded in 11 to 17 of 20 calls, and no row existed.
- **Cause:** the script ran before its `close_stream` had been read. The server waited for that only after a lone `BEGIN` or setting.
- **Fix:** it also waits when a new stream's script leaves a transaction open. The script then fails with `STREAM_STATE_DISCARDED`, as over HTTP.
- **Test:** `tests/cases/clients/websocket_acknowledges_uncommitted_script.py`, also through the proxy.
- **Cost:** one ping's round trip for such a script.
