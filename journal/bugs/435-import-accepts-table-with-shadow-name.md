# Bug 435: `import` accepts a table that the tenant makes read-only (open)

- **Found by:** a model-run check of the operator's tools.
- **Case:** `tests/cases/migration/import_accepts_table_with_shadow_name.py`.
- **Symptom:** an FTS5 table `page` has its content in the ordinary table `page_content`. After the import, writes to that fail with `may not be modified`.
- **Cause:** in defensive mode SQLite protects any table with a shadow table's name. The import does not look for one.
- **Not attempted yet:** refuse such a table, and name `ALTER TABLE RENAME` as the remedy.
