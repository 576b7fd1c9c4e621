# Bug 253: an import changes the default of an added column (open)

- **Found by:** a model-run check of migration.
- **Case:** `tests/cases/migrate/import_changes_added_column_default.py`, an expected failure.
- **Symptom:** rows that precede `ADD COLUMN fee VARCHAR(20) DEFAULT 0.00` read `'0.00'` in SQLite 3.40.1, and `'0.0'` in
  the tenant. An index of the column misses those rows, and deleting one fails with `SQLITE_CORRUPT`.
- **Cause:** such rows do not store the column. SQLite 3.40.1 keeps the literal's text, and the servers' converts it to a
  number first. The import compares only computed indexes with their tables.
- **Considered:** `REINDEX` repairs the index, but not the values. A refusal by the schema alone would also refuse tables
  whose rows all store the column. An exact refusal needs each record's column count. None has been tried.
