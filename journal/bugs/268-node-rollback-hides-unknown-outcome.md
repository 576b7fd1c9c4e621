# Bug 268: `transaction()` of Node.js's `libsql` threw `UNAVAILABLE` for a transaction that committed

- **Status:** closed, because the driver is [refused](../refused-drivers.md). The workarounds and cases below that served only that driver are deleted.
- **Found by:** a model-run check of the clients.
- **Case:** `tests/cases/clients/node_rollback_hides_unknown_outcome.py`.
- **Symptom:** the client's server was cut off during a `COMMIT`. The advised retry would have applied the transaction twice.
- **Cause:** the driver answers any error with `ROLLBACK`, whose own error replaced the `COMMIT`'s `OUTCOME_UNKNOWN`.
- **Fix:** that `ROLLBACK` gets `OUTCOME_UNKNOWN` instead of `OVERLOADED` or `UNAVAILABLE`. It is a batch with `get_autocommit` and `close`, from a `libsql` package other than Python's.
- **Test:** `refused_node_rollback_reports_an_unknown_outcome`.
- **Rejected:** a suffix on the baton, as for bug 216. It would miss a `COMMIT` whose response is lost.
- **Cost:** a refused `ROLLBACK` that follows no `COMMIT` gets that code too, as does Rust's `execute("ROLLBACK")`, whose request is the same.

## Token errors and Kysely

- **Found by:** a model-run check of the fix.
- **Case:** `rollback_still_hides_unknown_outcome.py`, also with `--kysely`, which needs `kysely` 0.28.
- **Cause:** an expired token was rejected before the conversion. Kysely prepares its `ROLLBACK`, so its refused request is a `describe`.
- **Fix:** `serve_pipeline` converts the final error, for both forms. That includes status 401 if the request has a baton.
- **Test:** `unauthorized_node_rollback_reports_an_unknown_outcome`.
- **Cost:** a `libsql` package's body of up to 1 KiB is read before its token is checked. A transaction whose token expires before its `COMMIT` also reports `OUTCOME_UNKNOWN`. A body without `Content-Length`, which only a proxy would send, keeps its 401.

## A stalled body without a token

- **Found by:** a model-run check of that fix.
- **Case:** `tokenless_request_delays_shutdown.py`. In this regression, one such request delayed a shutdown by 60 s, which then exited with status 1.
- **Cause:** the read that precedes the token check had the 620 s timeout of any body, and a shutdown waits for every request.
- **Fix:** if the body is incomplete after 1 s, the read continues only with a valid token.
- **Test:** `stalled_libsql_body_is_awaited_only_with_a_valid_token`.
- **Cost:** such a request can delay a shutdown by 1 s. A `ROLLBACK` with an expired token keeps its 401 if its body arrives over 1 s after its headers.
