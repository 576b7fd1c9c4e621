# Bug 175: the Django backend called a committed transaction aborted, and left autocommit off

- **Found by:** a model-run check of the clients.
- **Cases:** `django_reports_commit_as_aborted.py` (also `--signal`) and `django_autocommit_stays_off.py` in `tests/cases/clients`.
- **Symptom:** after a COMMIT without a response, `set_autocommit(True)` raised `TRANSACTION_ABORTED`, also from
  `atomic()`, so the advised retry applied the transaction twice. After any lost transaction that call left autocommit
  off, and later writes succeeded and vanished at `close()`.
- **Cause:** the connection did not record that its failed request was a commit. The fix of bug 123 made the
  `isolation_level` setter commit before it changed the level.
- **Fix:** the connection records `OUTCOME_UNKNOWN` before it sends `COMMIT`, `END`, or a `RELEASE` in a transaction that
  a `SAVEPOINT` began, and replaces that with the commit's own error. Later statements and commits repeat it until a rollback.
  `set_autocommit(True)` ends a lost transaction, drops its `on_commit` hooks and turns autocommit on. It raises unless a
  commit already has. `sqlite3` would not raise, but a program that relies on that call to commit would lose its writes silently.
- **Also fixed:**
  - The baton was restored before `in_transaction` was updated, so an exception from a signal handler between the two
    could leave later writes in an unrecorded transaction. It is now restored last. No test hits that window.
  - An interrupted ROLLBACK left the transaction open, and `commit()` succeeded on a closed connection.
  - With autocommit off, the implicit BEGIN made an explicit one fail, and `PRAGMA foreign_keys` do nothing.
- **Kept difference:** with autocommit off, reads, DDL and `SAVEPOINT` begin a transaction. In `sqlite3` they do not,
  so an `atomic()` block there commits by itself.
- **Tests:** in `tests/clients/test_django.py`, from `test_unanswered_commit_is_never_reported_as_aborted` to
  `test_commit_on_a_closed_connection_fails`. One compares errors and states with `sqlite3` over 512 sequences of three steps.
- **Cost:** none.
