# Bug 138: an UPDATE of a column outside every key failed a migration's COMMIT

- **Found by:** a model-run check of the fix of bug 128, which caused it.
- **Cases:** `tests/cases/sql/unrelated_update_after_rebuild_fails_commit.py`.
- **Symptom:** a backfill after `DROP TABLE` or `ALTER COLUMN` failed for orphans that the manual allows.
- **Cause:** any UPDATE counted as an insertion and a deletion of its table's rows.
- **Fix:** updated columns are compared with the keys before the schema next changes, and count only as the child or
  the parent side that they belong to. A key on a generated column counts for every UPDATE of its table.
- **Tests:** `foreign_keys::update_of_another_column_checks_no_key`. `foreign_keys::update_of_a_key_by_another_name_is_checked`
  covers what must still fail.
- **Cost:** one query of the schema for each updated column, in such transactions only.
