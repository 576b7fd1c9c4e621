# Bug 14: Python committed half a transaction after a failed script

- **Found by:** a model-run check of the clients.
- **Cases:** `tests/cases/clients/python_failed_script_commits_half_transaction.py`.
- **Symptom:** after a failed `BEGIN; ...; COMMIT` script the client skipped its next BEGIN, so a debit
  autocommitted and the rollback missed it.
- **Cause:** the client sends `batch, get_autocommit, close`. The server said "in a transaction" and then
  closed the stream, unless the last statement was a failed COMMIT.
- **Fix:** `get_autocommit` right before a `close` that takes effect always answers true (`session/close.rs`).
- **Tests:** `close::stream_that_closes_after_a_failed_script_reports_autocommit`.
- **Cost:** none.
