# Bug 351: a token that is dated ahead survives `revoke` and deletion

- **Found by:** a model-run check of suspected bugs.
- **Case:** `tests/cases/authentication/token_dated_ahead_escapes_revocation.py`.
- **Symptom:** a token from a clock 1.9 s ahead was accepted, and stayed valid after `revoke`, and for the next tenant of the name.
- **Cause:** servers accept a token up to 2 s ahead, but a revocation covered only the present.
- **Fix:** a revocation and a deletion cover 2 s more, and return once that time has passed. `revoke` already waited 5.5 s, so an issuer that is 2 s behind is served too. A deletion returns at the time itself: a longer wait would let tokens from before its response open the next tenant.
- **No fix for `--far-ahead`,** which stays an expected failure. A token from a key file on a clock 8 s ahead equals, byte for byte, the one that a correct clock issues 8 s later, which must work. A counter in the token needs the cluster's state, which that issuer does not read. Tokens of the admin API have the store's time.
- **Cost:** with authentication, a deletion takes 2 s longer.
