# Bug 133: a Rust statement that is prepared before `transaction()` survives its rollback

- **Status:** closed, because the driver is [refused](../refused-drivers.md). The workarounds and cases below that served only that driver are deleted.
- **Found by:** a model-run check of the changes to SQL and its clients.
- **Cases:** `tests/cases/clients/rust_statement_survives_rollback.py`, an expected failure.
- **Symptom:** The statement autocommits, with no error, unless the transaction already holds the write lock.
- **Cause:** In `libsql` 0.10, `HttpConnection::transaction` opens a new stream. The connection and its statements stay on the old one.
- **Fix:** none is possible in the server. The case records the requests up to the write, with their headers. They equal
  those of a correct program in which a second connection writes while the first has a transaction open. None has a baton
  or a cookie, so the server cannot mark them. Any answer that refuses this write also refuses that one.
  - The TCP connection does not tell them apart either: a load balancer can send both programs' requests on one.
  - A baton in the response to `describe` would mark the statement's stream, but the transaction's new stream never carries it.
  - Taking the write lock at every plain `BEGIN` would make the statement time out, and so would block every writer
    behind any read transaction.
