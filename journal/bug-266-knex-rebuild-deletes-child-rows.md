# Bug 266: Knex's second table rebuild deleted every child row

- **Status:** fixed, with one open side effect.
- **Found by:** a model-run check of the clients.
- **Case:** `tests/cases/clients/knex_rebuild_deletes_child_rows.py`, also with `--alter` and `--http`.
- **Symptom:** after a migration with `transaction: false`, the `dropColumn()` of a default one emptied a child table with `ON DELETE CASCADE`, and succeeded.
- **Cause:** foreign keys are on by default, so Knex sends `OFF` and `ON` around a rebuild. That `ON` gave its only stream SQLite's implicit `DELETE`. Inside a transaction Knex cannot turn them off.
- **Fix:** a `CREATE TABLE _knex_temp_alter*` marks a rebuild. A `DROP TABLE` that is its transaction's next schema change has no implicit `DELETE`. If foreign keys were off, the next `ON` does not enable that either.
- **Test:** `knex_rebuild_neither_uses_nor_enables_the_implicit_delete`.
- **Rejected:** to ignore every `ON` that follows an `OFF`. The docs of `2c31e40` promise the implicit `DELETE` to such a program.
- **Cost:** a transaction with Knex's option `enforceForeignCheck: false` and no rebuild still enables it, for any `DROP TABLE` other than a rebuild's.

## Whose `ON` it is

- **Found by:** a model-run check of the fix.
- **Cases:** `explicit_on_is_ignored.py`, a regression that left 3 orphans, and `failed_knex_rebuild_enables_delete.py`, which lost 3 child rows.
- **Cause:** every `ON` after a rebuild counted as Knex's, but a rebuild whose `CREATE TABLE` failed was not tracked.
- **Fix:** `Executor::run_statement` tracks failed statements too. Knex reads the pragma first, and restores it only if it was on. So a read of 0 outside a transaction makes the next `ON` the program's.
- **Tests:** the one above, with and without Knex's read and check, and `only_the_programs_pragma_enables_the_implicit_delete_after_a_failed_rebuild`.
- **Reverted:** `70948a5` also counted the `ON` as the program's if the rebuild committed without `PRAGMA foreign_key_check`. But Knex sends that check after the `COMMIT` if the program calls `commit()` itself, so `knex_explicit_commit_enables_delete.py` lost 3 of 3 child rows. Deleted rows are worse than orphans.
- **Open:** a program's own `OFF` around a transaction that rebuilds (`--transaction`, `--check`) needs a second `ON`, or a later `DROP TABLE` leaves orphans. Only Knex's read before the `OFF` differs, and the baton would have to carry that. The CHANGELOG has the upgrade step.
