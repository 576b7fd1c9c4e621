# Bug 365: `quick_check` reads the backup 15 times over

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of missing pages.
- **Case:** `tests/cases/overload/integrity_check_rereads_backup.py`.
- **Cause:** run-ahead skips pragmas, and the check walks backward through subtrees whose read-ahead only goes forward.
