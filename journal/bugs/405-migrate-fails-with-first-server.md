# Bug 405: `migrate` stopped with its first server

- **Status:** fixed.
- **Found by:** a model-run check of the operator's tools.
- **Symptom:** with an admin token, every unchecked tenant failed once the first `--url` was lost.
- **Cause:** tokens and the list of tenants were requested from that server only.
- **Fix:** `migrate` and `shell` try each server, starting with the one that last answered.
- **Tests:** `tests/cases/administration/migrate_fails_with_first_server.py`.
