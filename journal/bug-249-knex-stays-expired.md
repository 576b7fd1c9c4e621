# Bug 249: after a failover inside a transaction, every query of a Knex instance fails

- **Status:** narrowed. It is fixed for a WebSocket whose transaction is run again, and open over HTTP.
- **Found by:** a model-run check of the clients.
- **Case:** `tests/cases/clients/knex_stays_expired.py`. With `--http` it is an expected failure.
- **Symptom:** a `COMMIT` got `STREAM_EXPIRED`, and so did every later query and transaction. Nothing was lost.
- **Cause:** Knex has one stream, and sends no `ROLLBACK` after a failed `COMMIT`. Only that ended the failure of a WebSocket stream with a transaction.
- **Fix:** once a lone `COMMIT` has failed, a `BEGIN` rolls back and ends the failure too, unless a pragma or temporary object was lost. Other statements fail until then: a client may believe that its transaction is still open, and they would autocommit.
- **Tests:** `begin_after_a_failed_commit_starts_a_new_transaction` and `begin_after_a_failed_commit_does_not_hide_a_lost_pragma`.
- **Cost:** a transaction that is pipelined behind a failed one can now run.
- **Open:** over HTTP, `@libsql/sqlite3` closes its stream after an HTTP error and sends no more requests. Nor does it reconnect a WebSocket. To return such errors in a 200 response, as for bug 216, was rejected by reading: `@libsql/client` uses the same Hrana library, and closes its transactions on that HTTP error.
