# Bug 284: MikroORM cannot update or delete in a transaction

- **Status:** closed, because the driver is [refused](../refused-drivers.md). The workarounds and cases below that served only that driver are deleted.
- **Replacement:** MikroORM updates and deletes in transactions on [`pagefill-knex`](../orm-adapters.md). Test: `tests/clients/javascript/mikro-orm.ts`.
- **Found by:** a model-run check of the client fixes.
- **Case:** `tests/cases/clients/write_after_cursor_begin_is_refused.py`, also with `--mikro`, which needs `@mikro-orm/libsql` 6.
- **Symptom:** 5 of 5 `flush()` calls fail with `STREAM_STATE_DISCARDED`, with default settings and no fault. Nothing is applied. `2c31e40` fails only a connection's first one.
- **Cause:** MikroORM runs `BEGIN` with `all()`, a cursor, whose response does not update `libsql`'s autocommit flag. So its next `run()` is `batch, get_autocommit, close`. `session/close.rs` refuses that whole, and the flag never changes.
- **Why `2c31e40` ran later transactions:** it acknowledged the write, answered "in a transaction", and rolled back at the `close`. The flag then stayed false. But the first transaction's later writes autocommitted: a `transactional()` that adds 1 and then 100 threw `SQLITE_ERROR` and stored 100. It now stores nothing.
- **Why it stays open:** the driver must both keep its baton and update its flag. By reading `batch_inner` in `libsql`'s `hrana/stream.rs`, it does the first only if a request of that pipeline fails, and the second only if none does.
- **Rejected, by reading:** to obey the `close` again, also only for Knex's form of `BEGIN`, which commits half a transaction as above. Also to fail the batch's step and answer the rest: a program that catches the error would autocommit its next write, which its `ROLLBACK` would miss.
- **Workarounds:** `implicitTransactions: false`, a raw `UPDATE ... RETURNING` in `transactional()`, and in plain `libsql` a `BEGIN` through `run()` each stored 5 of 5 updates. `DELETE ... RETURNING` still fails, because MikroORM sends it with `run()`.
