# Bug 54: requests outlived their tokens and quotas

- **Found by:** model-run checks of credentials and of earlier leads.
- **Cases:** `tests/cases/authentication/write_commits_after_revoke.py` (also `--pipeline` and `--quota`),
  `tests/cases/authentication/delayed_body_outlives_token.py`, `tests/cases/authentication/revoked_token_fetches_cursor.py`.
- **Symptom:** a queued write or a long pipeline committed after `revoke` or `quota` had returned. A late body
  ran with an expired token or a retired key, and a revoked token fetched from an open cursor.
- **Cause:** tokens and quotas were read once, when a request's header arrived.
- **Fix:** `WriteChecks` checks the revocation as each write transaction begins and commits, and supplies the
  current quota for each page and for the commit. A request that committed nothing is checked again before it
  is answered. The SQL and admin endpoints check the token again after the body. `fetch_cursor` asks the
  tenant's server, unless it has done so since the request arrived.
- **Tests:** `revocation::write_that_waits_for_the_lock_does_not_outlive_its_token`,
  `dependency::quota_that_is_set_during_a_request_applies_to_its_later_writes`,
  `slow_clients::token_is_checked_again_after_the_body`, `admin::tests` and
  `websocket_failures::revoked_token_cannot_fetch_from_an_open_cursor`.
- **Cost:** one more request to the tenant's server for a `fetch_cursor`, which fails while the tenant is
  unavailable. Expiry and key retirement are checked when a request starts to run, and do not end it: the
  tenant's server does not see the token.
