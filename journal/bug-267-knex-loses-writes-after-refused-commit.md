# Bug 267: after a `COMMIT` that violates a deferred foreign key, Knex's later writes were lost

- **Status:** fixed. They now fail, which is an open part of [bug 249](bug-249-knex-stays-expired.md).
- **Found by:** a model-run check of the clients.
- **Case:** `tests/cases/clients/knex_loses_writes_after_refused_commit.py`, also with `--http`.
- **Symptom:** 12 of 12 acknowledged `INSERT`s were lost, with no fault.
- **Cause:** the transaction stayed open, as in SQLite, and Knex sends no `ROLLBACK` after a failed `COMMIT`. Its later statements ran in that transaction.
- **Fix:** Knex sends `BEGIN;` and `COMMIT;` as `execute` requests with `want_rows: true`. If both have that form, a failed `COMMIT` rolls back and releases the write lock. Later statements fail with `TRANSACTION_ABORTED` until `ROLLBACK`.
- **Test:** `failed_commit_aborts_only_a_knex_transaction`.
- **Rejected:** to abort after every failed `COMMIT`, as SQLite lets a program repair the violation and commit again. Also to return to autocommit mode: another program with Knex's form would then commit its repair without the rest.
- **Cost:** such a program gets an error, which tells it to omit the semicolon.
