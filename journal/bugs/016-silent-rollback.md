# Bug 16: a failed `describe` or `quick_check` ended the transaction silently

- **Found by:** a model-run check of the SQL layer.
- **Cases:** `tests/cases/sql/failed_describe_ends_transaction.py`,
  `tests/cases/sql/integrity_check_over_quota_ends_transaction.py`.
- **Symptom:** the rest of the transaction autocommitted, and `quick_check` called an intact index corrupt.
- **Cause:** only a failed `execute` was checked for a rollback. A statement that is nested in a virtual table
  can roll back under a `describe`, or under a statement that goes on.
- **Fix:** SQLite's rollback hook records every rollback. `finish_activity` turns it into an error and the
  commit hook refuses whatever the statement does afterwards. `run_in_transaction` then aborts the client's
  transaction, for statements and `describe` alike. A page write that exceeds a limit fails its statement, as
  a failed read does. The hook must be removed before the connection closes, because SQLite frees its closure
  before the last rollback.
- **Tests:** `failures::statement_that_goes_on_after_a_nested_rollback_aborts_the_transaction`,
  `failures::describe_that_ends_the_transaction_aborts_it`.
- **Cost:** none.
