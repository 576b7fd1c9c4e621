# Bug 425: Go silently lost a setting, and rows were deleted

- **Status:** fixed, except for the parameters that Go removes.
- **Found by:** a model-run check of the clients.
- **Symptom:** an unread `Query("PRAGMA foreign_keys = OFF")` had no effect. With the name `http://...?mode=ro`, a `DELETE` succeeded.
- **Cause:** SQLite applies a setting when it prepares the pragma, and the library only described it. Go's driver removes the parameters from a name without `file:`.
- **Fix:** preparing a setting runs it. A link file's `immutable=1` is read-only, its `mode=memory` is a local database, and a read-only connection's `BEGIN IMMEDIATE` takes no lock. The removed parameters never reach the library, and are lost for a local file too, so the manual requires `file:`.
- **Why the library cannot fix the rest:** `go-sqlite3` cuts such a name at its `?`, ignores `mode`, and opens the rest with its usual flags. So `URL?mode=ro` and `URL` make the same calls with the same arguments, and any library must treat both alike. The second must stay writable, and `app.db?mode=ro` is just as writable with stock SQLite. A read-only token makes the server enforce it.
- **Test:** `tests/cases/clients/go_driver_loses_setting.py`. With `--read-only` it is an expected failure.
- **Cost:** one more request for a prepared setting.
