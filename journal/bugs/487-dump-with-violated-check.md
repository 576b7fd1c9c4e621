# Bug 487: a dump with a violated `CHECK` constraint did not load

- **Status:** fixed.
- **Found by:** a model-run check of the operator's tools.
- **Symptom:** `SQLITE_CONSTRAINT_CHECK` for a row that was imported, or written under `PRAGMA ignore_check_constraints`.
- **Cause:** a dump turned off only foreign keys.
- **Fix:** if a table has a `CHECK`, the dump sets that pragma, and resets it before its `COMMIT`.
- **Limit:** no pragma turns off `NOT NULL` or a `STRICT` type. A row that violates one, after an edit of the source's schema table, still fails the load with an error.
- **Tests:** `tests/cases/sql/dump_with_violated_check_does_not_load.py`; `dump_loads_a_row_that_violates_a_check_and_enforces_the_check_afterwards` in `pagefill-sql`.
