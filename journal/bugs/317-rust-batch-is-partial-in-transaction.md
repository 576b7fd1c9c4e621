# Bug 317: Rust's `execute_batch` was partial inside a transaction

- **Status:** fixed.
- **Found by:** a model-run check of the connectors.
- **Symptom:** the first `UPDATE` of a failed batch committed with its transaction, although the manual calls the batch atomic.
- **Cause:** only a batch outside a transaction was wrapped.
- **Fix:** a batch that writes inside a transaction runs in a savepoint, in the same request. If its `ROLLBACK TO` fails, the transaction is lost.
- **Test:** `tests/cases/clients/rust_batch_is_partial_in_transaction.py`, and `batch_is_atomic_inside_a_transaction` among the driver's tests.
- **Cost:** two more statements on the server for such a batch, and no request.
