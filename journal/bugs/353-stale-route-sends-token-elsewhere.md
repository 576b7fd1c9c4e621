# Bug 353: a stale route sends tokens and SQL to another service

- **Status:** fixed.
- **Found by:** a model-run check of tokens and tenant separation.
- **Cases:** `tests/cases/authentication/stale_route_sends_token_to_other_service.py`.
- **Symptom:** after another HTTP service got a stopped owner's address, it received 2 to 15 requests with a token, and up to 20 of 20 requests failed.
- **Cause:** one ping made an advertised address trusted for every later connection.
- **Fix:** each connection records the cluster that its peer has named on it. A request to a server that is no seed takes only such a connection, and pings on a new one first. Any other answer counts as a failed connect, so the request goes to the next server.
- **Test:** `each_new_connection_must_show_the_cluster` in `crates/pagefill-client/src/routing/server.rs`.
- **Cost:** one round trip for each new connection to a server that is no seed. After a silent loss it [overlaps detection](../early-hedges.md), and after a refused connection it does not. An advertised URL that closes its connection after each response is not used.
