# Bug 32: committed writes failed with `AUTH_JWT_EXPIRED`

- **Found by:** model-run checks of the clients and of related data paths.
- **Cases:** `tests/cases/authentication/websocket_token_expiry_fails_committed_writes.py`,
  `tests/cases/authentication/websocket_hello_error_overtakes_commit.py`.
- **Symptom:** when a WebSocket's token expired, `@libsql/client` rejected writes that had committed.
- **Cause:** the client fails every pending request when `close_sql` fails or `hello_error` arrives. The
  server checked the token for `close_sql`, and sent both errors ahead of pending responses. `fetch_cursor`
  failed in the same way after its batch had committed.
- **Fix:** `close_sql`, `close_cursor` and `close_stream` need no token. A stream checks the token of its
  other requests itself, in order. `hello_error` is the last message before the closure. A refused
  `fetch_cursor` of a batch that has committed is `OUTCOME_UNKNOWN`.
- **Tests:** `websocket_failures::invalid_token_can_close_but_cannot_fail_a_committed_cursor` and
  `hello_error_follows_the_responses_of_accepted_requests`.
- **Cost:** none.
