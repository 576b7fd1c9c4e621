# Bug 449: `revoke` and deletion under a past `Date` revoked nothing

- **Status:** fixed.
- **Found by:** a model-run check of the fixes to retention and revocation.
- **Cases:** `tests/cases/authentication/past_date_defeats_revocation.py`.
- **Symptom:** with `Date` one hour behind during the call, an earlier token still read the tenant, or the next tenant of its name. With `Date` ahead, a deletion refused the next tenant's tokens.
- **Cause:** the store's clock alone dated a revocation, and the next tenant inherited any date.
- **Fix:** a revocation covers the later of the store's clock and the host's. `revoke` without a time, and a deletion with authentication, fail if the host is over 15 minutes ahead, unless the store has stepped back from its time. A creation corrects an inherited time that is over 15 minutes ahead of both clocks. The admin API dates a token by the host while the store is that far ahead, so that the correction revives none.
- **Cost:** after a revocation or deletion on a server whose clock is ahead, new tokens are refused for as long as its lead.
- **Limit:** a tenant that is both deleted and created again under a future `Date` refuses tokens until that time, or until it is created once more. The case with `--create-early` is its expected failure.
