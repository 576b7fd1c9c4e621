# 39. `ALTER COLUMN` renumbered rowids

- **Found by:** a model-run check of the SQL layer.
- **Cases:** `tests/cases/sql/alter_column_renumbers_rowids.py`
- **Symptom:** after an `INTEGER PRIMARY KEY` got another type, full-text search returned other rows. The reverse
  change gave a NULL key an invented id, and a lossy conversion of a key (`'007'` to `7` to `'7'`) orphaned children.
- **Cause:** the rebuild copied the rowid only if neither table had an alias of it, and ran with foreign keys off.
- **Fix:** the rowid is always saved. A column becomes its alias only if it equals the rowid in every row. The
  violations of each foreign key on either side of the column are counted before and after, and may not rise.
- **Tests:** `rowids_stay_when_their_alias_changes_type`, `key_does_not_become_an_alias_of_other_rowids` and
  `conversion_does_not_orphan_child_rows` in `crates/pagefill-sql/tests/session/alter_column.rs`.
- **Cost:** two scans of each child table. Changes that would renumber or orphan rows now fail.
