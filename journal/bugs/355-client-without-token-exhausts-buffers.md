# Bug 355: clients without a valid token exhaust a tenant's buffers

- **Status:** fixed.
- **Found by:** a model-run check of tokens and tenant separation.
- **Cases:** `tests/cases/authentication/client_without_token_exhausts_buffers.py`.
- **Symptom:** unfinished bodies without a token on a proxy, or with a revoked one on a server, made valid writes of 100 KB fail with `OVERLOADED`. WebSockets without a token stored 2.4 GiB of SQL in a proxy.
- **Cause:** only the tenant's own servers know whether a token is valid, and they saw it after the memory was taken.
- **Fix:** request bodies first use a separate budget of 128 MiB, half of it for one tenant. When that is exhausted, a request has its token confirmed by an empty pipeline, and only then uses its tenant's budget. A WebSocket pauses for the same confirmation once it has sent 128 KiB.
- **Options:** confirming every large request costs each a round trip. A separate budget alone lets the same clients refuse the first large request of every new token.
- **Test:** `revoked_token_reserves_none_of_its_tenants_buffers` in `crates/pagefill-server/src/sql/tests/slow_clients.rs`.
- **Cost:** 128 MiB more at most. One round trip in the life of a WebSocket, and for each large request while the separate budget is exhausted.
- **Limits:** a WebSocket is confirmed once. [Bug 358](358-refusal-reveals-tenant-position.md#in-an-overload-or-outage) covers a confirmation without a verdict.
