# Bug 379: a small upload takes unlimited memory, disk or time

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of tokens and bad input.
- **Case:** `tests/cases/overload/upload_exceeds_temporary_size.py`, `tests/cases/overload/upload_exhausts_memory.py`.
- **Cause:** the checks of an uploaded file have no limit and no deadline.
