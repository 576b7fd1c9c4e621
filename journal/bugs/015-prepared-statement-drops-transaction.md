# Bug 15: a statement prepared before BEGIN discarded its transaction

- **Status:** closed, because the driver is [refused](../refused-drivers.md). The workarounds and cases below that served only that driver are deleted.
- **Found by:** a model-run check of the clients.
- **Cases:** `tests/cases/clients/prepared_statement_drops_open_transaction.py`.
- **Symptom:** the statement was acknowledged and rolled back, and the following ones autocommitted.
- **Cause:** the Rust client decides at `prepare` to close its stream after the statement, and the server
  obeyed.
- **Fix:** a pipeline that ends in `get_autocommit, close`, on a stream whose transaction it does not end, is
  refused whole with `STREAM_STATE_DISCARDED`. The client keeps its baton when a request fails, so the
  transaction stays open. The same holds if a failed step skips the script's COMMIT. Failing the write and
  closing was rejected: a program that ignores one row's error would autocommit the next. The original case
  went on without a ROLLBACK after the error, so its next BEGIN now fails, as on a local file. It now rolls
  back, and also runs with each error ignored.
- **Tests:** `close::pipeline_that_would_discard_an_earlier_transaction_leaves_it_open`.
- **Cost:** such a statement fails until it is prepared inside the transaction. The client forgets its baton
  after any success, so the server cannot run it.
