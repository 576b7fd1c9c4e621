# Bug 500: Knex's `timeoutMs` cancelled a schema change

- **Status:** fixed.
- **Found by:** a model-run check of the features.
- **Symptom:** a migration that ran for over 60 s failed on a healthy server. With a longer `timeoutMs`, Node's `fetch` ends its wait at 300 s.
- **Cause:** each request had one fixed deadline.
- **Fix:** as in the drivers, the deadline of a schema change moves while its key is renewed or, if it is in a proxy's transaction and cannot commit, while the proxy answers pings (see bug 525). Such a request has no limit in `fetch`.
- **Limit:** a request that can commit a proxy's transaction has no key to renew, and keeps its fixed deadline.
- **Test:** `tests/cases/clients/knex_timeout_cancels_schema_change.py`.
