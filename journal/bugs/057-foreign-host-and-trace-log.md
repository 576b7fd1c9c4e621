# Bug 57: a foreign `Host` dumped any tenant, and `--log trace` wrote tokens

- **Found by:** a model-run check of credentials.
- **Cases:** `tests/cases/authentication/no_auth_dump_ignores_host.py`,
  `tests/cases/authentication/trace_log_contains_tokens.py`.
- **Symptom:** with `--no-auth`, a GET with a foreign `Host` and no `Origin`, as after DNS rebinding, returned
  a dump. With `--log trace`, the log held each WebSocket `hello`.
- **Cause:** only `Origin` was checked, which a browser omits from a same-origin GET. The log filter applied
  to libraries too, and the WebSocket library traces whole messages.
- **Fix:** with `--no-auth`, `Host` must be an IP address, end in `localhost`, or have no period. Events of
  libraries at the trace level are dropped, whatever the filter.
- **Tests:** `security::server_without_authentication_refuses_pages_from_other_machines` and
  `trace_log_does_not_contain_the_token_of_a_websocket`.
- **Cost:** a proxy in front of a `--no-auth` server must not pass a public name as `Host`.
