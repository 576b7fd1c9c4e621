# Bug 352: `undelete` revives tokens that cannot be revoked first

- **Found by:** a model-run check of suspected bugs.
- **Case:** `tests/cases/authentication/undelete_revives_token_that_cannot_be_revoked.py`.
- **Symptom:** `revoke` of a deleted tenant failed, so a leaked token worked after `undelete`.
- **Cause:** only an active manifest could be changed.
- **Fix:** `revoke` raises the time of each of the name's deleted tenants, in the manifest that `undelete` then swaps.
