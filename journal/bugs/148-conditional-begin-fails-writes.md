# Bug 148: writes were refused after a batch with a conditional BEGIN

- **Found by:** a model-run check of the clients.
- **Cases:** `tests/cases/clients/conditional_begin_fails_later_writes.py`.
- **Symptom:** a batch whose BEGIN depended on `is_autocommit` committed, and the next write failed with `TRANSACTION_ABORTED`. The fix of bug 125 caused this.
- **Cause:** `list_boundaries` took that condition for false, so it counted the BEGIN but not the COMMIT that depended on it.
- **Fix:** a step that opens a transaction is also expected to run if its condition holds in autocommit mode.
- **Tests:** `close::write_runs_after_a_batch_whose_begin_depends_on_autocommit`.
- **Cost:** none.
