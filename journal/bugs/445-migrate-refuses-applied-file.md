# Bug 445: `migrate` refused a directory that the previous release had applied

- **Status:** fixed.
- **Found by:** a model-run check of the SQL dialect and the tools.
- **Symptom:** an applied file with `PRAGMA auto_vacuum` after another statement blocked every later file, and editing it changed its checksum. A later file that began with the pragma failed each new tenant.
- **Cause:** the fixes of bugs 327 and 331 refused files while parsing them, and were stricter about the pragma than SQLite.
- **Fix:** the pragma has the effect that it has on a file, and is never refused: it runs before the transaction if only `BEGIN` and pragmas that do not write precede it. An undo section is refused only if a selected tenant lacks the file.
- **Tests:** `tests/cases/sql/migrate_refuses_applied_auto_vacuum_file.py`; `auto_vacuum_leaves_the_transaction_unless_a_write_precedes_it` in `crates/pagefill/src/migrate/files.rs`; `auto_vacuum_has_the_same_effect_as_on_a_file` and `undo_section_is_refused_only_if_a_tenant_lacks_its_file` in `crates/pagefill/tests/cli/migrate.rs`.
