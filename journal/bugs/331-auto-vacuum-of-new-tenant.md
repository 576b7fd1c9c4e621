# Bug 331: `auto_vacuum` of a new tenant was ignored

- **Status:** fixed.
- **Found by:** a model-run check of the command-line tools.
- **Symptom:** `PRAGMA auto_vacuum = INCREMENTAL` before the first table succeeded and left the mode at 0.
- **Cause:** unlike a new file, a new tenant already has its first page.
- **Fix:** on a tenant of one page, the server follows the pragma with a `VACUUM`, or fails if a transaction is open. `migrate` runs the pragma before its transaction, and accepts it together with `VACUUM`.
- **Tests:** `tests/cases/sql/auto_vacuum_of_new_tenant_is_ignored.py`; `auto_vacuum_applies_before_the_first_table` in `crates/pagefill-sql/tests/session/dialect.rs`; `auto_vacuum_has_the_same_effect_as_on_a_file` in `crates/pagefill/tests/cli/migrate.rs`.
