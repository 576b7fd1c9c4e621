# Bug 275: over HTTP, a `ROLLBACK` on an expired stream keeps failing

- **Status:** open. No fix was attempted.
- **Found by:** a model-run check of [SQL suspects](suspects-sql.md).
- **Case:** `tests/cases/clients/rollback_of_expired_stream_keeps_failing.py`, an expected failure.
- **Symptom:** each `ROLLBACK` gets `STREAM_EXPIRED`, unless its request also closes the stream. Nothing is lost.
- **Cause:** the server cannot tell whether the stream has also lost pragmas, so to continue it would repeat bug 19.
