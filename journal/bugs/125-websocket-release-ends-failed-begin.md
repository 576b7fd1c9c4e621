# Bug 125: statements autocommitted while the client expected a transaction

- **The `libsql` packages** are now [refused](../refused-drivers.md). The workarounds and cases below that served only them are deleted.
- **Found by:** a model-run check of the changes to SQL and its clients.
- **Cases:** `tests/cases/clients/websocket_release_ends_failed_begin.py`,
  `tests/cases/clients/script_with_open_savepoint_autocommits.py`,
  `tests/cases/clients/commit_inside_batch_autocommits.py`.
- **Symptom:** writes committed by themselves on a WebSocket after a failed BEGIN that came with a RELEASE or ran
  in a cursor; in Python and Node.js after a script that left a SAVEPOINT open; and in `client.batch()` after a
  COMMIT among its statements.
- **Cause:** each path guessed from flags such as "may end a transaction" whether the client still expected one.
- **Fix:** `ExpectedTransaction` computes from the text alone what the statements would leave open if none failed,
  with the names of savepoints. If SQLite has no such transaction, writes are refused. It is checked after each request
  of a pipeline, after each pipeline or cursor of a WebSocket, and at `get_autocommit, close`.
  - There the close fails, which is the only way to make those clients keep a baton. The baton alone carries the
    state, as the stream id `RequestId::NIL`, until BEGIN or ROLLBACK. Keeping a connection was rejected: it expires
    after 5 s, and Python's `rollback()` sends nothing here, so every later statement would fail for good.
  - A batch with a client's own final COMMIT and ROLLBACK is refused whole if a step ends its transaction early.
- **Not refused, because the requests equal those of a correct program:**
  - A script that would have ended its transaction, and fails. It is rolled back whole, and the client reports
    autocommit, as after an automatic rollback in SQLite. `if (db.inTransaction) db.exec("ROLLBACK")` sends nothing then.
  - A statement after `transaction.execute("COMMIT")` in JavaScript, or after a COMMIT in `transaction.batch()`.
    The client's default, Hrana 2, sends them as any script that commits and goes on.
- **Tests:** in `close`, `writes_after_a_script_that_leaves_a_savepoint_open_fail_until_rollback_or_begin`,
  `wrapped_batch_with_a_statement_that_ends_its_transaction_is_not_run` and
  `write_that_was_pipelined_after_a_skipped_begin_is_refused`;
  `websocket_failures::stream_fails_exactly_if_it_lacks_the_transaction_that_its_statements_open`;
  `crates/pagefill-cluster/tests/discarded_transaction.rs`.
- **Cost:** one more pass of the lexer over each request, and one more backend request for a WebSocket cursor that
  opens or ends a transaction. After a SAVEPOINT outside BEGIN, those clients must execute ROLLBACK or BEGIN before they write.
