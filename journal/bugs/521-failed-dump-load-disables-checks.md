# Bug 521: a failed load of a dump left `CHECK` constraints off

- **Status:** fixed, and in no release.
- **Found by:** a model-run check of the fixes of backups.
- **Symptom:** after the rollback, the connection committed a row that violates a `CHECK`.
- **Cause:** the fix of [bug 487](487-dump-with-violated-check.md) set `ignore_check_constraints`, which a rollback does not reset.
- **Fix:** that fix is undone.
- **Test:** `tests/cases/sql/failed_dump_load_disables_checks.py`.
