# Bug 358: a 401 reveals a tenant and its commit count

- **Status:** fixed.
- **Found by:** a model-run check of tokens and tenant separation.
- **Cases:** `tests/cases/authentication/refusal_reveals_tenant_position.py`.
- **Symptom:** a request without a token got `Pagefill-Position`. A revoked token with an invalid baton also got the route.
- **Cause:** both headers were added to every response, or to all but a 401.
- **Fix:** they are added only to responses that follow the tenant's own check of the token: a success, a refused key and an expired stream.
- **Cost:** a driver of `0059abb1` may create the key after an error without a position. Later drivers keep the previous one.

## In an overload or outage

A server that reaches neither the tenant nor the store cannot tell a revoked token from a valid one. It gave both the benefit, and now gives neither.

- **The route** accompanied a 429 or 5xx, so that a client could try another server. Now it does only under `--no-auth`. The case is `revoked_token_learns_route_in_outage.py`.
- **The buffers:** a [confirmation](355-client-without-token-exhausts-buffers.md) without a verdict counted as a success. Now the request fails with `OVERLOADED`, and the confirmation waits 20 s instead of 5 s, to outlast a failover. A WebSocket that the tenant has already served continues, since it may be in a transaction. `token_without_a_verdict_reserves_none_of_its_tenants_buffers` fails without this.
- **Rejected:** remembering the tokens that a tenant has accepted. A revoked token is usually one of them.
- **Cost:** a client without a route can try only its seeds until its first success. In an overload or outage, a new WebSocket that sends over 128 KiB before any success is closed, where only its request failed before.

## Regressions of that fix
A model-run check of it found these. Their cases are in `tests/cases/clients/`.

| Symptom | Fix | Case |
|---|---|---|
| Every failed probe gave `OVERLOADED`, which a driver repeats on the same server, so a large first write never left a cut-off seed | `UNAVAILABLE`, unless the probe got `OVERLOADED` | `large_write_stays_on_cut_off_seed.py` |
| A tenant over its CPU quota refused the probe, and `@libsql/client` took the second hello response for a protocol error | A WebSocket repeats a refused probe for up to 20 s. After that, or in an outage, the client still reports `HRANA_PROTO_ERROR` | `large_websocket_write_gets_protocol_error.py` |
| The probe ignored `Pagefill-Timeout-Ms` | It has the request's deadline | `large_request_ignores_timeout_header.py` |
| During those repeats the server did not notice a disconnect, and ran the client's writes seconds later | It probes the client meanwhile | `disconnected_websocket_write_runs_late.py` |
