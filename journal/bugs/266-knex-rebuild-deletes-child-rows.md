# Bug 266: Knex's second table rebuild deleted every child row

- **Status:** fixed. The last section replaces the two fixes before it.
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

## The final fix: `DROP TABLE` never runs an action

- **Cause of the whole kind:** a redundant `PRAGMA foreign_keys = ON` switched the implicit `DELETE` on, so the server had to guess who had sent it. Each guess was wrong for one more program.
- **Fix:** no pragma changes `DROP TABLE`. Its commit fails if a row that had a parent has lost it. Outside a transaction the statement gets one of its own. `KnexRestore`, the name `_knex_temp_alter` and the temporary write of bug 210 are gone.
- **`PRAGMA foreign_keys = OFF` checks nothing,** as in SQLite. Prisma's migrations drop and rename in separate autocommitted statements, so they commit orphans for a moment.
- **Older orphans.** A file that was written with foreign keys off often has some, and its rebuilds must work. Before the drop, the server hashes the values that already have no parent. Counting them instead lets a repaired orphan hide a new one, and rowids do not exist in every table.
- **A wrong first version** kept the hashes of a table's first drop. After `DELETE FROM parent; DROP TABLE parent; ROLLBACK TO s`, they excused every orphan of a second drop. A model-run fuzzer found that in 1 of 12,000 transactions (`tests/cases/sql/drop_table_after_rollback_commits_orphans.py`). A value is now excused only if it had no parent at every drop.
- **Not `PRAGMA foreign_key_check`:** it scans for every key of the child, reports no values, and fails for the whole table if one key lacks a unique index. One anti-join for each key replaces it. It must use the collation of the primary key's index, which can differ from the column's.
- **Rejected:** SQLite's own count, through an implicit `DELETE` with deferred keys and no actions. A `RENAME` never subtracts from that count, so the scan is still needed, and the `DELETE` is quadratic if the child key has no index.
- **Cost:** a rebuild scans each child table twice, where it scanned none.
- **Tests:** `crates/pagefill-sql/tests/session/drop_table.rs`. One compares 3,000 random schemas with SQLite's `foreign_key_check`. `random_transactions_commit_if_valid_and_add_no_violation` no longer excuses any orphan in its 4,000 transactions.
