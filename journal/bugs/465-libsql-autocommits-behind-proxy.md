# Bug 465: behind the proxy, `@libsql/client` autocommits after a `ROLLBACK` on a lost transaction

- **Status:** fixed.
- **Found by:** a model-run check of the fixes of writes.
- **Case:** `tests/cases/clients/libsql_transaction_autocommits_behind_proxy.py`.
- **Symptom:** a transaction object has lost its stream, and the program passes `ROLLBACK` to it as SQL. Its next write autocommits, and survives `rollback()`. `0059abb1` does the same.
- **Cause:** [bug 463's rule](463-libsql-transaction-autocommits-after-lost-rollback.md) applies to `v2/pipeline`, and the proxy sends to `v3/keyed/pipeline`. So the `ROLLBACK` succeeds and the stream continues.
- **Fix:** a server no longer answers a `ROLLBACK` on an expired stream at the keyed endpoint. The proxy answers its own client, with the same code and that client's protocol. A server of `0059abb1` still answers first.
