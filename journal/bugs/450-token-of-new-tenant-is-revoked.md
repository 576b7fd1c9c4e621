# Bug 450: a token of a tenant that was created again was refused permanently

- **Status:** fixed. A regression of bug 351.
- **Found by:** a model-run check of the fixes to retention and revocation.
- **Cases:** `tests/cases/authentication/token_of_new_tenant_is_revoked.py`.
- **Symptom:** after a DELETE through a server of `0059abb1`, or one whose response was lost, a token from the key file got `AUTH_JWT_INVALID` in the next tenant of the name.
- **Cause:** a deletion revokes tokens up to 2 s ahead, and only its handler waited for that time.
- **Fix:** with authentication, a creation, fork, upload or undeletion also returns only after that time.
- **Cost:** up to 2 s for a creation just after such a deletion, and one GET for an undeletion.
- **Limit, by reading:** a server of `0059abb1` and `import --store` do not wait. If one of them creates the tenant within 2 s of such a deletion, a token from the key file in those 2 s is refused, and must be issued again.
