# Bug 413: two pragmas returned no row

- **Status:** fixed.
- **Found by:** a model-run check of applications.
- **Symptom:** `fetchone()` gave `None` for `wal_checkpoint` and `mmap_size`.
- **Cause:** the authorizer skips the first, and the tenant's file does not implement the second.
- **Fix:** they return the rows of a file that has no WAL and is not mapped.
- **Tests:** `tests/cases/sql/ignored_pragmas_return_no_row.py`; `ignored_pragmas_return_a_row` in `crates/pagefill-sql/tests/session/dialect.rs`.
