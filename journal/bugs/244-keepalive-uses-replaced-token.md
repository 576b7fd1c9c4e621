# Bug 244: an idle WebSocket stream expired after its previous token was revoked

- **Found by:** a model-run check of the clients.
- **Case:** `tests/cases/authentication/keepalive_uses_replaced_token.py`, also with `--rotate`.
- **Symptom:** a client renewed its token with a second `hello`. Once the old token was revoked or its key retired, an idle
  stream lost its temporary tables after 60 s.
- **Cause:** keepalives used the grant of the stream's latest request, which the owner refused.
- **Fix:** they use the grant of the connection's latest `hello`.
- **Test:** `websocket_failures::keepalive_uses_the_token_of_the_latest_hello`.
- **Sibling:** a disconnect closed streams with the replaced token, so they counted toward the limit until they expired
  (`authentication/disconnect_closes_with_replaced_token.py`). It has the same fix, and the test
  `websocket_failures::disconnect_closes_streams_with_the_token_of_the_latest_hello`.
- **Cost:** none.
