# Bug 249: after a failover inside a transaction, every query of a Knex instance fails

- **Replaced:** `pagefill-knex` [has no such state](../orm-adapters.md), and is the documented dialect. The rest concerns `@libsql/knex-libsql`.
- **Status:** narrowed. It is fixed for a WebSocket whose `COMMIT` got `STREAM_EXPIRED`, `TRANSACTION_TIMEOUT` or `TRANSACTION_ABORTED`, and open otherwise.
- **Found by:** a model-run check of the clients.
- **Case:** `tests/cases/clients/knex_stays_expired.py`. With `--http` it is an expected failure, as is `knex_stays_expired_after_refused_commit.py` without flags.
- **Symptom:** a `COMMIT` got `STREAM_EXPIRED`, and so did every later query and transaction. Nothing was lost.
- **Cause:** Knex has one stream, and sends no `ROLLBACK` after a failed `COMMIT`. Only that ended the failure of a WebSocket stream with a transaction.
- **Fix:** once a lone `COMMIT` has failed with `STREAM_EXPIRED`, a `BEGIN` rolls back and ends the failure too, unless a pragma or temporary object was lost. Other statements fail until then: a client may believe that its transaction is still open, and they would autocommit.
- **Tests:** `begin_after_a_failed_commit_starts_a_new_transaction`, `nested_begin_after_a_refused_commit_does_not_replace_the_transaction` and `begin_after_a_failed_commit_does_not_hide_a_lost_pragma`.
- **Cost:** a transaction that is pipelined behind a failed one can now run.
- **A regression:** a model-run check of `91e6b6a` found that Knex no longer recovered from a `ROLLBACK` that got `UNAVAILABLE` (`knex_stays_failed_after_refused_rollback.py`). A `BEGIN` after a failed `ROLLBACK` is not a nested one, so it again rolls back and ends the failure. Test: `begin_after_a_refused_rollback_starts_a_new_transaction`.
- **A gap of that fix:** a model-run check found that a stream with a pragma still returned `UNAVAILABLE` permanently if a statement had failed before the `ROLLBACK` (`knex_with_pragma_stays_unavailable.py`). That `ROLLBACK` takes another path, `roll_back`, which now permits a `BEGIN` too. The stream then recovers with its pragma, or reports `STREAM_EXPIRED`. Test: `begin_after_a_refused_statement_and_rollback_keeps_a_pragma_or_reports_its_loss`.
- **Open after other errors of `COMMIT`:** `b79561e` also recovered after `OVERLOADED` or `UNAVAILABLE`. Those, like `SQLITE_CONSTRAINT`, do not say that the transaction is gone, so a program could continue it with a nested `BEGIN` and commit only the rest. `TRANSACTION_TIMEOUT` and `TRANSACTION_ABORTED` do say so, and a `BEGIN` now ends them too (`--timeout`, `--raise`).
- **Open after a pragma:** a stream that has lost one stays expired (`knex_stays_expired.py --pragma`).
- **Open after a failed pragma:** a model-run check found that once `knex.raw("PRAGMA foreign_keys = ON")` has got `UNAVAILABLE` or `OUTCOME_UNKNOWN` in a partition, every later query gets that error. `require_rollback` keeps a `BEGIN` from ending the failure, and Knex sends no `ROLLBACK` after a failed `BEGIN`. No fix was attempted. It has no expected failure, as its reproduction takes 2.5 minutes.
- **Open over HTTP:** `@libsql/sqlite3` closes its stream after an HTTP error and sends no more requests. Nor does it reconnect a WebSocket (`knex_stays_closed_after_lost_websocket.py`). To return such errors in a 200 response, as for bug 216, was rejected by reading: `@libsql/client` uses the same Hrana library, and closes its transactions on that HTTP error.
