# Bug 114: A failed outermost RELEASE lost its writes and stayed open

- **Found by:** a model-written test for bug 1.
- **Cases:** none; the tests show it.
- **Symptom:** `SAVEPOINT a; INSERT; RELEASE a` failed in its commit, as over a quota. Later statements and a
  COMMIT succeeded without the INSERT.
- **Cause:** SQLite rolls the transaction back, and `OP_Savepoint` then turns autocommit off again, so
  comparing that flag shows nothing.
- **Fix:** the rollback hook of bug 16 notices it, and the transaction is aborted until ROLLBACK.
- **Tests:** `failures::outermost_release_that_cannot_commit_aborts_the_transaction`.
- **Cost:** none.
