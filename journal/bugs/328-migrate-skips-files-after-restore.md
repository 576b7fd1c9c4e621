# Bug 328: `migrate` skipped a file after a restore

- **Status:** fixed.
- **Found by:** a model-run check of the operator's tools.
- **Symptom:** a tenant that was restored during a run got file 3 without file 2, and the next run applied 2 after 3.
- **Cause:** the missing files were listed once, and a file's transaction checked only its own number.
- **Fix:** the transaction fails unless every earlier file is recorded, and the tenant's files are then listed again.
- **Tests:** `tests/cases/sql/migrate_skips_files_after_restore.py`; `file_waits_for_an_earlier_one_that_the_tenant_has_lost` in `crates/pagefill/tests/cli/migrate.rs`, which has no race.
