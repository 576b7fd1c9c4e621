# Bug 404: tokens issued during a key rotation are refused

- **Status:** fixed.
- **Found by:** a model-run check of tokens and tenant separation.
- **Cases:** `tests/cases/authentication/issued_token_is_refused_during_rotation.py`.
- **Symptom:** a token from the first restarted server got `AUTH_JWT_INVALID` from the others.
- **Cause:** the admin API signed with the newest key of its own server.
- **Fix:** it signs with the newest key that every member has loaded. A member that does not answer in 1 s does not count, or its failure would make new tokens use the key that is about to be retired.
- **Cost:** one message to each member for each token, while a server has several keys and not all members have confirmed the newest.
