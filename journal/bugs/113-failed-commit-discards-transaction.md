# Bug 113: A failed COMMIT of the Python client discarded its transaction

- **Found by:** a model-run check of the clients.
- **Cases:** none; the tests show it.
- **Symptom:** after a deferred foreign key had failed `commit()`, the program added the missing row and
  committed again. Only that row was stored.
- **Cause:** the client closes its stream together with any COMMIT.
- **Fix:** while SQLite's transaction is still open, the `close` fails with the COMMIT's error, so the client
  keeps the stream, as in bug 15.
- **Tests:** `close::stream_closes_after_a_failed_commit_only_if_the_transaction_cannot_go_on`. It replaces a
  test that required the close, and still requires it for an aborted transaction.
- **Cost:** a program that neither rolls back nor commits again holds the write lock until the idle timeout.
