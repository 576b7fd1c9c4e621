# Bug 460: behind the proxy, a long schema change missed a failover

- **Status:** fixed.
- **Found by:** a model-run check of writes.
- **Symptom:** a schema change had outlasted the `timeout` of its driver when the owner froze. It got `TIMEOUT`, although the tenant had a new owner. No release had this bug.
- **Cause:** the hedge of the proxy has the first deadline of the driver, so the new owner refused it. The proxy then waited for the frozen copy.
- **Fix:** if a forwarded hedge is refused and every open copy is on a failed server, the proxy answers `OUTCOME_UNKNOWN`. The driver repeats the request with its renewed deadline. If a server has recovered, the proxy hedges again at its next failure.
- **Test:** `tests/cases/clients/schema_change_behind_proxy_misses_failover.py`.
