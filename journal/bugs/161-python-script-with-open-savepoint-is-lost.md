# Bug 161: Python's `Connection.executescript` loses a script that leaves a SAVEPOINT open

- **Status:** closed, because the driver is [refused](../refused-drivers.md). The workarounds and cases below that served only that driver are deleted.
- **Found by:** a model-run check of the clients.
- **Symptom:** `executescript("SAVEPOINT a; INSERT ...")` and `commit()` raise nothing, and store nothing. A file stores the row.
- **Cause:** `libsql` 0.1.11 sends the script with `get_autocommit` and `close`. The server fails it (bug 125), but
  `Connection.executescript` discards every error, also that of a refused or lost request. `commit()` sends a request only if
  the client has recorded an open transaction. It records one only from a response in which all three requests have
  succeeded, and after such a response it forgets its baton.
- **Tried,** with the real client behind a proxy that rewrote the script's response:

  | Response | Result |
  |---|---|
  | Success, and `is_autocommit: false` | `commit()` raises. But a write before it commits by itself, and `commit()` then raises nothing, so half of the transaction is stored. An `INSERT ... RETURNING` there is byte for byte that of a new connection, so no server can refuse it |
  | The same with a relative `base_url`, which the client does keep | `commit()`, `rollback()` and a `SELECT` all fail with `client requires absolute-form URIs`. The connection is unusable, and the error hides the cause |

- **Not a bug:** writes that precede the SAVEPOINT in the script have committed when it fails, as in any script that fails midway.
- **Rejected:** an absolute `base_url` could carry the stream's identity. Behind a proxy the server does not know its
  public URL, and a wrong guess sends the token to another address or without TLS. Committing the script at the close
  would store writes that the program then rolls back.
- **Errors before the refusal,** such as that of an invalid token, now get the body that `executescript` cannot hide.
- **No fix is possible** for the refused driver's silent scripts. With `VACUUM` in the script, or without a connection, it sends no
  request and `executescript` discards its own error. `tests/cases/clients/python_libsql_discards_script.py` shows that the
  driver sends no request, and stays an expected failure.
