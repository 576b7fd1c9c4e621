# Bug 512: `import` refused a common full-text update trigger

- **Status:** fixed.
- **Found by:** a model-run check of SQL.
- **Symptom:** `AFTER UPDATE ON notes BEGIN DELETE FROM notes_search WHERE rowid = old.id` was refused for an ambiguous `rowid`.
- **Cause:** the search for joins took the trigger's event and the first `FROM` of its body for an `UPDATE ... FROM`. It read the `FROM` of `IS DISTINCT FROM` likewise.
- **Fix:** the search starts after a trigger's event, and skips that operator.
- **Tests:** `tests/cases/migration/import_refuses_full_text_update_trigger.py`; `schema_that_uses_the_rowid_of_a_view_is_refused` in `crates/pagefill/tests/cli/import.rs`.
