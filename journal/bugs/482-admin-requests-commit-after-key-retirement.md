# Bug 482: admin requests committed after their key was retired

- **Status:** fixed.
- **Found by:** a model-run check of the operator's tools.
- **Cases:** `tests/cases/authentication/restore_commits_after_key_retirement.py`,
  `tests/cases/authentication/upload_commits_after_key_retirement.py`.
- **Symptom:** a restore in place committed 5 s after `key reload`, and removed a row that a new token had written
  since. An upload created its tenant 10 s after it.
- **Cause:** the fix of bug 145 covered only SQL. An admin token was last checked when the body had arrived.
- **Fix:** the server that received a changing admin request drops its handler when it removes the token's key, as it
  does when the client disconnects. That cancels the lease of a request to an owner. A check at each commit point would
  have needed the key in every storage function and in two peer messages. `keys/reload` is exempt, since it may retire
  the key of its own token.
- **Tests:** `admin::tests::change_stops_when_the_key_of_its_token_is_retired`.
- **Cost and limits:** the stopped request gets `OUTCOME_UNKNOWN` and not 401, because its write may be in flight. If
  the cancellation does not reach another server that owns the tenant, the lease there lasts up to 2 s more. The objects
  of a stopped creation stay until the sweep, as after a disconnection.
