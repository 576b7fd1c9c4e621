# Bug 350: a token issued during a deletion opens the next tenant

- **Found by:** a model-run check of tokens and bad input.
- **Case:** `tests/cases/authentication/token_issued_during_deletion_opens_next_tenant.py`.
- **Symptom:** a token that the admin API issued while its tenant was being deleted read and wrote the next tenant of the name.
- **Cause:** the tombstone's revocation is dated before its PUT. Meanwhile the issuer read the active manifest, and dated the token afterwards.
- **Fix:** the issuer dates the token first. If the name has a request for a sweep, which precedes a deletion's seal, it then reads the log and refuses. So a token precedes the seal, and the revocation follows it. That revocation is also [2 s ahead](351-token-dated-ahead-escapes-revocation.md).
- **Rejected:** the tenant's first epoch as a claim, which `undelete` changes and a token from a key file cannot have.
- **Cost:** one more GET for each token, beside that of the manifest.
