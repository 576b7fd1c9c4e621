# Bug 266: Knex's second table rebuild deleted every child row

- **Status:** fixed.
- **Found by:** a model-run check of the clients.
- **Case:** `tests/cases/clients/knex_rebuild_deletes_child_rows.py`, also with `--alter` and `--http`.
- **Symptom:** after a migration with `transaction: false`, the `dropColumn()` of a default one emptied a child table with `ON DELETE CASCADE`, and succeeded.
- **Cause:** foreign keys are on by default, so Knex sends `OFF` and `ON` around a rebuild. That `ON` gave its only stream SQLite's implicit `DELETE`. Inside a transaction Knex cannot turn them off.
- **Fix:** a `CREATE TABLE _knex_temp_alter*` marks a rebuild. A `DROP TABLE` that is its transaction's next schema change has no implicit `DELETE`. If foreign keys were off, the next `ON` does not enable that either.
- **Test:** `knex_rebuild_neither_uses_nor_enables_the_implicit_delete`.
- **Rejected:** to ignore every `ON` that follows an `OFF`. The docs of `2c31e40` promise the implicit `DELETE` to such a program.
- **Cost:** a Knex program that itself sends `OFF` and `ON` around a rebuild needs a second `ON` for the implicit `DELETE`. A transaction with Knex's option `enforceForeignCheck: false` and no rebuild still enables it, for any `DROP TABLE` other than a rebuild's.
