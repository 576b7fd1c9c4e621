# Bug 486: `import` accepted a foreign key that made its table read-only

- **Status:** fixed.
- **Found by:** a model-run check of the operator's tools.
- **Symptom:** a table referenced a dropped table, or a column without a unique index. The source accepted writes under SQLite's default, and the tenant failed each `INSERT`. The migration guide did not say that foreign keys start to act.
- **Cause:** the import compiled the schema's writes with foreign keys off, and servers turn them on.
- **Fix:** an import or upload refuses a key whose parent table is missing, or for which `PRAGMA foreign_key_check` does not compile. The check reads no row. `docs/migration.md` has a section on foreign keys.
- **Cost:** such a file now needs `--accept-server-semantics`, also if it is the export of a tenant.
- **Tests:** `tests/cases/migration/import_accepts_unusable_foreign_key.py`; `foreign_key_without_a_unique_parent_key_is_refused` in `crates/pagefill/tests/cli/import.rs`.
