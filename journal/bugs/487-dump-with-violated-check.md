# Bug 487: a dump with a violated `CHECK` constraint does not load

- **Status:** open. A fix was tried and undone.
- **Found by:** a model-run check of the operator's tools.
- **Symptom:** `SQLITE_CONSTRAINT_CHECK` for a row that was imported, or written under `PRAGMA ignore_check_constraints`. Set that pragma before the load.
- **Cause:** a dump turns off only foreign keys, like SQLite's own.
- **Tried:** `38987461` set the pragma in each dump with a `CHECK`. That caused [bug 521](521-failed-dump-load-disables-checks.md), which is worse. Setting it only for a table with a violation needs a second pass over its rows.
- **Test:** `tests/cases/sql/dump_with_violated_check_does_not_load.py`, an expected failure.
