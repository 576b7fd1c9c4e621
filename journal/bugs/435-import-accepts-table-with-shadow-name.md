# Bug 435: `import` accepted a table that the tenant makes read-only

- **Status:** fixed.
- **Found by:** a model-run check of the operator's tools.
- **Symptom:** an FTS5 table `page` had its content in the ordinary table `page_content`. After the import, writes to that failed with `may not be modified`.
- **Cause:** in defensive mode SQLite protects any table with a shadow table's name. The import did not look for one.
- **Fix:** it refuses each table that SQLite lists as a shadow table, and that the virtual table's options do not call for. The dump's rule of bug 434 decides, which now also knows an FTS3 `_stat` table after a rename.
- **Tests:** `import::ordinary_table_with_the_name_of_a_shadow_table_is_refused`, and `tests/cases/migration/import_accepts_table_with_shadow_name.py`.
- **Rejected:** turning defensive mode off, which would let a tenant write malformed shadow tables.
