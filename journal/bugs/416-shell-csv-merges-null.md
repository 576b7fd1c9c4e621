# Bug 416: `shell`'s CSV merged NULL and the empty string

- **Status:** fixed.
- **Found by:** a model-run check of the command-line tools.
- **Symptom:** both were an empty field, or in a result of one column both `""`.
- **Cause:** the CSV library has no NULL.
- **Fix:** only NULL is an empty field, as in `sqlite3`. Text that is not UTF-8 keeps its bytes, and a table shows them as escapes.
- **Tests:** `tests/cases/sql/shell_csv_merges_null_and_empty_text.py`, `crates/pagefill/tests/cli/shell.rs`.
