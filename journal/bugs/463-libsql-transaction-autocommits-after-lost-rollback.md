# Bug 463: `@libsql/client` autocommitted after a `ROLLBACK` on a lost transaction

- **Status:** fixed.
- **Found by:** a model-run check of writes.
- **Symptom:** a transaction object had lost its stream, and the application passed `ROLLBACK` to `executeMultiple()` or, on a WebSocket, to `execute()`. Later statements of the object autocommitted.
- **Cause:** the rule of bug 318 is in the session of the owner. The receiving server answers a `ROLLBACK` on an expired stream itself, and continued on a new stream.
- **Fix:** a WebSocket stream tracks the object, and fails its later statements with `TRANSACTION_CLOSED`. A baton does not record the object, so on `v2/pipeline` any `ROLLBACK` in a script, or in a batch step that asks for rows, keeps the expired baton. An `execute` request still continues the stream.
- **Test:** `tests/cases/clients/libsql_transaction_autocommits_after_lost_rollback.py`.
