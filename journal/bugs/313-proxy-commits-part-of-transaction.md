# Bug 313: after a failed request, the proxy committed the rest of a transaction

- **Status:** fixed.
- **Found by:** a model-run check of suspected bugs.
- **Symptom:** an `INSERT` got `UNAVAILABLE` or `AUTH_JWT_EXPIRED`. A `COMMIT` with the last baton then succeeded without that row.
- **Cause:** the rule for a lost transaction was in the driver's `Stream`, which the proxy does not use.
- **Fix:** the rule is in `Session`, below both. A request of a transaction that fails or is dropped loses it. The proxy then forwards only a `ROLLBACK` or a `close`, and refuses other requests with 400 `TRANSACTION_ABORTED`.
- **Test:** `tests/cases/clients/proxy_commits_part_of_transaction.py`, also with `--expired-token`.
