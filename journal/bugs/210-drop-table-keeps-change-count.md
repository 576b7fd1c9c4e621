# Bug 210: `changes()` kept its count after the implicit DELETE of a DROP TABLE

- **Found by:** a model-run comparison of SQL results with SQLite's.
- **Symptom:** after `PRAGMA foreign_keys = ON`, the `DROP TABLE` of an empty parent, or one that failed, left `changes()` at 3. SQLite returns 0. A result's `affected_row_count` was not stale: it is 0 for every schema change.
- **Cause:** a schema change counts as a write only if it moves the pooled connection's counts. A DELETE of no row does not, if that connection's own count is 0.
- **Fix:** in that case the connection first gets the count 1, so SQLite itself shows whether it has run a DELETE.
- **Test:** `protocol::drop_table_sets_the_change_count_only_through_an_implicit_delete`.
- **Cost:** one temporary row before such a statement.

## Side effects of the temporary row

A model-run check of the fix found three (`tests/cases/sql/drop_table_loses_deferral.py`, also with `--busy` and `--changes`).

- Its transactions cleared `defer_foreign_keys`, as in bug 218. The flag is now set again.
- It counted as the client's write to `temp`, so a later setting made a deferred transaction unrepeatable. That now takes a temporary object of the client's.
- Under `query_only` it failed `DROP TABLE IF EXISTS` of an absent table. That error is now ignored.

The test is `setting_the_change_count_has_no_other_effect` in pagefill-sqlite's `dependency`.

`DROP TABLE` has since lost its implicit `DELETE` ([bug 266](266-knex-rebuild-deletes-child-rows.md)), and changes no counter. `drop_changes_no_counter` replaces its case and its test.
