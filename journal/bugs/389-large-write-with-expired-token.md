# Bug 389: a large write with an expired token hung, and failed valid requests

- **Status:** fixed.
- **Found by:** a model-run check of HTTP's rules.
- **Symptom:** a write of 1 MiB or more got `OUTCOME_UNKNOWN` after 62 s, and the process's other requests to the tenant failed meanwhile.
- **Cause:** the server answered 401 and closed the socket before the body's end, so the client saw only a failed send.
- **Fix:** the server reads and drops the body, for up to 10 s, before it refuses a token or a buffer.
- **Test:** `tests/cases/clients/large_write_with_expired_token_blocks_tenant.py`.
