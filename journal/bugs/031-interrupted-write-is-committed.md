# Bug 31: a write failed with `SQLITE_INTERRUPT` and was committed

- **Found by:** model-run checks of the SQL layer, the clients and recorded histories.
- **Cases:** `tests/cases/clients/statement_timeout_reported_after_commit.py`,
  `tests/cases/sql/statement_timeout_reported_after_commit.py`,
  `tests/cases/sql/interrupted_write_is_committed.py`.
- **Symptom:** a retry applied the write twice.
- **Cause:** SQLite calls the progress handler once more after the statement has halted, and replaces its
  result.
- **Fix:** no interrupt after the commit hook, and none for BEGIN, COMMIT and savepoints. Inside a transaction
  the same late interrupt left the write in place for the COMMIT, so an interrupted write now always rolls its
  transaction back. VACUUM commits without the hook; it is no longer cached, and a new program is too short to
  reach a callback.
- **Tests:** `failures::write_that_passes_its_timeout_is_applied_only_if_it_succeeds`.
  Two cases spent their time in `instr`, which bug 52 made fast, and now use LIKE.
- **Cost:** a write can succeed slightly after its timeout.
