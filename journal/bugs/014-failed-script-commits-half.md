# Bug 14: Python committed half a transaction after a failed script

- **Status:** closed, because the driver is [refused](../refused-drivers.md). The workarounds and cases below that served only that driver are deleted.
- **Found by:** a model-run check of the clients.
- **Cases:** `tests/cases/clients/python_failed_script_commits_half_transaction.py`.
- **Symptom:** after a failed `BEGIN; ...; COMMIT` script the client skipped its next BEGIN, so a debit
  autocommitted and the rollback missed it.
- **Cause:** the client sends `batch, get_autocommit, close`. The server said "in a transaction" and then
  closed the stream, unless the last statement was a failed COMMIT.
- **Fix:** `get_autocommit` right before a `close` that takes effect always answers true (`session/close.rs`).
  If the client was in a transaction before the script, the close fails and the transaction stays open, as in bug 15.
  That cannot be done for a script that it sent in autocommit mode, also one with SAVEPOINT: it keeps its baton only
  after a failed request, and then ignores the answer to `get_autocommit`. Such a script is rolled back whole.
- **Tests:** `close::stream_that_closes_after_a_failed_script_reports_autocommit`.
- **Cost:** none.
