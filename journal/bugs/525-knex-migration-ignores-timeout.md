# Bug 525: a Knex migration ignores `timeoutMs` on a silent connection

- **Status:** fixed.
- **Found by:** a model-run check of the drivers' fixes.
- **Symptom:** after a schema change, a statement of the transaction whose request a load balancer held had no result after 20 s, with a `timeoutMs` of 3,000.
- **Cause:** the fix of bug 500 moved the deadline after each ping, which uses another connection and says nothing about the request.
- **Fix:** such a request has a key, and only the renewal of its running copy moves the deadline. It cannot commit, so the key is never settled. A server of `0059abb1` renews no key, so there `timeoutMs` is a fixed limit.
- **Through the proxy:** a transaction has no key there, and a fixed deadline would bring back bug 500. So the request and its pings have the same random `Pagefill-Request-Id`, and the proxy refuses a ping unless that request is running. A proxy of `0059abb1` answers every ping.
- **Test:** `tests/cases/clients/knex_migration_ignores_timeout.py`, also with `--proxy`.
