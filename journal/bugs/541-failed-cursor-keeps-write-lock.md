# Bug 541: a failed cursor keeps the write lock

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of the tests of [bug 212](212-stalled-sort-keeps-write-lock.md).
- **Symptom:** a cursor gets `CURSOR_FAILED` between its `BEGIN` and its `COMMIT`, and other writes wait for the idle timeout of 5 s. If `TMPDIR` has stalled, that follows the 5 s of the stall, and they fail with `OVERLOADED`. Nothing is applied.
- **Cause:** `spool_batch` skips the steps after a failed write of its file, so the transaction stays open. The HTTP error has no baton with which the client could roll it back.
- **Possible fix:** close the stream when a cursor's first request fails as a whole.
- **Test:** `tests/cases/local_disk/failed_cursor_keeps_write_lock.py`, an expected failure.
