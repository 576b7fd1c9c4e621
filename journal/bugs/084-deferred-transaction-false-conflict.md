# Bug 84: an unrelated commit failed a deferred transaction

- **Found by:** model-run checks of the clients and of recorded histories.
- **Cases:** `tests/cases/clients/deferred_transaction_fails_on_unrelated_commit.py`,
  `tests/cases/sql/deferred_transaction_fails_on_unrelated_commit.py`.
- **Symptom:** the first write got `SQLITE_BUSY` after a failed read or a write that changed nothing.
- **Cause:** only a successful read put the read log back.
- **Fix:** the log stays until SQLite's state shows a write. A failed statement is logged with its error, and
  must fail alike when it is repeated.
- **Tests:** `failed_and_ineffective_statements_conflict_only_if_their_results_change` in pagefill-sqlite's
  `dependency`.
- **Cost:** none.
