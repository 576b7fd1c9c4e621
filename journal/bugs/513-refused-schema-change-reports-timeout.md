# Bug 513: a refused schema change was reported as an unreachable server

- **Status:** fixed.
- **Found by:** a model-run check of SQL on missing pages.
- **Case:** `tests/cases/overload/refused_schema_change_reports_unreachable_server.py`.
- **Symptom:** far over the CPU quota, a schema change got `TIMEOUT: cannot reach` after the whole timeout, although the server had answered `OVERLOADED` at once.
- **Cause:** the client compared the retry delay with the deadline of a schema change, which is hours away. The watchdog then ended that delay after one ordinary timeout.
- **Fix:** it compares the delay with the watchdog's deadline, and returns the refusal at once if a retry would come later.
- **Test:** `crates/pagefill-client/tests/refusals.rs`.
