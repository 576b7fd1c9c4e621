# Bug 425: Go silently lost a setting, and rows were deleted

- **Status:** fixed, except for the parameters that Go removes.
- **Found by:** a model-run check of the clients.
- **Symptom:** an unread `Query("PRAGMA foreign_keys = OFF")` had no effect. With the name `http://...?mode=ro`, a `DELETE` succeeded.
- **Cause:** SQLite applies a setting when it prepares the pragma, and the library only described it. Go's driver removes the parameters from a name without `file:`.
- **Fix:** preparing a setting runs it. A link file's `immutable=1` is read-only, its `mode=memory` is a local database, and a read-only connection's `BEGIN IMMEDIATE` takes no lock. The removed parameters never reach the library, and are lost for a local file too, so the manual requires `file:`.
- **No fix is possible** for the rest. In `go-sqlite3` 1.14.16, `Open` reads `vfs` and the parameters that begin with `_`, cuts a name without `file:` at its `?` (`sqlite3.go`, lines 1443 and 1444), and always opens with `SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE`. No code reads `mode`. A trace of the case's program confirms it: `URL` and `URL?mode=ro` make the same `sqlite3_open_v2`, with flags `0x10046`, and send the same SQL. So a library must treat both alike. With stock SQLite, `app.db?mode=ro` deletes the rows too.
- **Tried:** opening every URL without `file:` as read-only, in a shim around `sqlite3_open_v2`. It stopped the `DELETE` for `URL?mode=ro`, and also for the plain `URL`, which is the name that the manual of `0059abb1` gives Go programs. Refusing such names breaks the same programs. A read-only token makes the server enforce the mode.
- **Test:** `tests/cases/clients/go_driver_loses_setting.py`. With `--read-only` it is an expected failure.
- **Cost:** one more request for a prepared setting.
