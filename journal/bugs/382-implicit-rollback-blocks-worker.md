# Bug 382: an implicit rollback blocked an async worker

- **Status:** fixed.
- **Found by:** a model-run check of suspected bugs.
- **Symptom:** a request of a transaction with 480 MB of changes failed before it ran, and `/ping` stalled for 0.8 s.
- **Cause:** each early return of `run_as_owner` dropped the stream's connection where it was, and SQLite played the journal back.
- **Fix:** a stream's connection has a `Drop` that closes it on a blocking thread (`execution/stream_connection.rs`). The write lock is held until then.
- **Test:** `tests/cases/sql/implicit_rollback_blocks_worker.py`.
