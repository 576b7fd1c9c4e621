# Bug 358: a 401 reveals a tenant and its commit count

- **Status:** fixed.
- **Found by:** a model-run check of tokens and tenant separation.
- **Cases:** `tests/cases/authentication/refusal_reveals_tenant_position.py`.
- **Symptom:** a request without a token got `Pagefill-Position`. A revoked token with an invalid baton also got the route.
- **Cause:** both headers were added to every response, or to all but a 401.
- **Fix:** they are added only to responses that follow the tenant's own check of the token: a success, a refused key and an expired stream. The route also accompanies a 429 or 5xx before the request's deadline, because a client needs it to try another server. So a correctly signed, revoked token can still learn the route during an overload or outage.
- **Cost:** a driver of `0059abb1` may create the key after an error without a position. Later drivers keep the previous one.
- **Expected failure:** `tests/cases/authentication/revoked_token_learns_route_in_outage.py`. A server that reaches neither the tenant nor the store cannot tell a revoked token from a valid one. Omitting the route for both would keep a valid client from the servers that still answer. The use of the tenant's buffers in that state has no test.
