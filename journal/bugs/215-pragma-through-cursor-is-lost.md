# Bug 215: a pragma that the `libsql` packages sent in a cursor lasted for one write

- **Status:** closed, because the driver is [refused](../refused-drivers.md). The workarounds and cases below that served only that driver are deleted.
- **Found by:** a model-run check of the clients.
- **Case:** `tests/cases/clients/pragma_through_cursor_is_lost.py`.
- **Symptom:** in Node.js, `pragma("foreign_keys = OFF")` succeeded, and the second `REPLACE` after it deleted child rows.
- **Cause:** these packages keep their stream after a cursor, and close it with the next write. Only a close in the pragma's own request was detected.
- **Fix:** their cursor's lone setting or `CREATE TEMP` gets the condition that a transaction is open. If it is skipped, the cursor reports `STREAM_STATE_DISCARDED`. Refusing the later write instead would fail every write until the setting is reset.
- **Test:** `client_patterns::libsql_cursor_changes_a_setting_only_inside_a_transaction`.
- **Cost:** a program that set such a pragma and then only read now gets the error too.
