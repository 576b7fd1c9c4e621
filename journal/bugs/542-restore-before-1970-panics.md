# Bug 542: a restore in place to a time before 1970 panicked its handler

- **Status:** fixed.
- **Found by:** a model-run check of the operator's tools.
- **Case:** `tests/cases/backup/restore_before_1970_panics.py`.
- **Symptom:** with Go's zero time, every server but the owner closed the connection without a response. Nothing was restored.
- **Cause:** the time went into a peer message as a `SystemTime`, which serde refuses to encode before the Unix epoch.
- **Fix:** `TimeArgument::resolve_restore_time`, which every restore target passes through, returns at least the epoch. The
  request then gets `INVALID_REQUEST`, like any time before the tenant's history.
