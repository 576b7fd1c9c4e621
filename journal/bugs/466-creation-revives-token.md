# Bug 466: a creation revives a token of the name's previous tenant

- **Status:** fixed.
- **Found by:** a model-run check of the fixes of revocation.
- **Case:** `tests/cases/authentication/creation_revives_token_of_deleted_tenant.py`.
- **Symptom:** a tenant was deleted and created under a `Date` over 15 minutes ahead. A token that the admin API issued afterwards reads the name's third tenant from its date on.
- **Cause:** the token is dated at the inherited revocation time, which [bug 449's fix](449-past-date-defeats-revocation.md) later lowers. That fix stays, as the bug that it ended needs only one wrong `Date`.
- **Fix:** the admin API issues no token at a revocation time that a creation would lower. The tenant would have refused it until then anyway.
- **Replaced check:** the case accepts that refusal.
