# Bug 458: a Knex schema change failed at the proxy's timeout

- **Status:** fixed.
- **Found by:** a model-run check of writes.
- **Symptom:** through the proxy, a schema change outside a transaction got `UNAVAILABLE` after `--timeout`, whatever `timeoutMs` was. No release had this bug.
- **Cause:** the proxy forwards a keyed request with its ordinary timeout, unless the request has `Pagefill-Timeout-Ms`. Knex sent none.
- **Fix:** Knex sends that header to a proxy, so `timeoutMs` bounds each of its keyed writes.
- **Test:** `tests/cases/clients/knex_schema_change_times_out_in_proxy.py`.
