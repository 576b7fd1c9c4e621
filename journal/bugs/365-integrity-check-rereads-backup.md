# Bug 365: `quick_check` reads the backup 15 times over

- **Status:** fixed.
- **Found by:** a model-run check of missing pages.
- **Case:** `tests/cases/overload/integrity_check_rereads_backup.py`.
- **Symptom:** a check of a backup of 110 MB read 1,650 MB, and timed out.
- **Cause:** run-ahead skips pragmas, and the check walks backward through subtrees whose read-ahead only goes forward.
- **Fix:** that of [bug 363](363-scan-fetches-page-by-page.md), which finds a backward scan too. The case reads 109 to 123 MB.
- **Tests:** `crates/pagefill-sqlite/tests/run_ahead/scan_search.rs`.
