# Bug 374: the fill expires read transactions when a change file is collected

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of missing pages.
- **Case:** `tests/cases/sql/fill_expires_read_transaction.py`.
- **Cause:** the fill keeps its plan across merges, and its recovery from a deleted layer always moves the base.
