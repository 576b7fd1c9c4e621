# Bug 267: after a `COMMIT` that violates a deferred foreign key, Knex's later writes were lost

- **The `libsql` packages** are now [refused](../refused-drivers.md). The workarounds and cases below that served only them are deleted.
- **Status:** fixed for a `COMMIT` that reaches the owner. They now fail, which is an open part of [bug 249](249-knex-stays-expired.md).
- **Found by:** a model-run check of the clients.
- **Case:** `tests/cases/clients/knex_loses_writes_after_refused_commit.py`, also with `--http`.
- **Symptom:** 12 of 12 acknowledged `INSERT`s were lost, with no fault.
- **Cause:** the transaction stayed open, as in SQLite, and Knex sends no `ROLLBACK` after a failed `COMMIT`. Its later statements ran in that transaction.
- **Fix:** Knex sends `BEGIN;` and `COMMIT;` as `execute` requests with `want_rows: true`. If both have that form, a failed `COMMIT` rolls back and releases the write lock. Later statements fail with `TRANSACTION_ABORTED` until `ROLLBACK`.
- **Test:** `failed_commit_aborts_only_a_knex_transaction`.
- **Rejected:** to abort after every failed `COMMIT`, as SQLite lets a program repair the violation and commit again. Also to return to autocommit mode: another program with Knex's form would then commit its repair without the rest.
- **Cost:** such a program gets an error, which tells it to omit the semicolon.

## Knex on libsql

- **Found by:** a model-run check of the fix.
- **Case:** `knex_on_libsql_loses_writes.py` lost 12 of 12 acknowledged writes, and 10 with `--mikro`, which needs `@mikro-orm/libsql` 6.
- **Cause:** only `execute` requests were tracked. Node.js's `libsql` sends the same statements in batches and cursors.
- **Why `2c31e40` kept Knex's writes:** it obeyed the `close` behind the failed `COMMIT`, so they autocommitted. `e742687` refuses that `close`, because a program's repair of the violation would commit without the rest.
- **Fix:** `Executor::run_statement`, which every kind of request passes, tracks the form. The `close` then marks the transaction as discarded, as for bug 114: reads work, and writes fail until a `ROLLBACK`, or a `BEGIN` that fails once.
- **Test:** `writes_fail_after_a_failed_commit_of_knex_on_libsql`.
- **Rejected:** to obey the `close` again. `libsql` normalizes the text, so a program that prepares `BEGIN` and `COMMIT`, and repairs the violation, sends Knex's requests.
- **Cost:** both programs get errors. The CHANGELOG has their upgrade steps.
- **Open:** if the `COMMIT` never reaches the owner (`--refused`), the driver keeps its baton, and later writes join the transaction and are lost. The owner sees the requests of one long transaction, as in bug 247.

## Python's prepared `COMMIT`

- **Found by:** a model-run check of the fix.
- **Case:** `python_commit_succeeds_after_discard.py`, a regression of `70948a5`. After a failed `execute("COMMIT")`, a repair by `Connection.executescript()` and `commit()` succeeded and stored nothing.
- **Cause:** Python's prepared `BEGIN` and `COMMIT` have Knex's form, so the transaction was rolled back. `executescript()` hides the resulting error, and `commit()` then sends nothing.
- **Fix:** the server that receives a request with Python's version header removes the semicolon of its `COMMIT;`, so the transaction stays open, as in SQLite.
- **Test:** `failed_commit_keeps_a_python_transaction_open`.
- **Cost:** the exemption requires that a proxy forwards `x-libsql-client-version`.
