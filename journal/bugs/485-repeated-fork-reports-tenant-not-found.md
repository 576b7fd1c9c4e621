# Bug 485: the repeat of a successful fork got `TENANT_NOT_FOUND`

- **Status:** fixed.
- **Found by:** a model-run check of the operator's tools.
- **Cases:** `tests/cases/backup/repeated_fork_reports_tenant_not_found.py`.
- **Symptom:** once the source was deleted, the repeat reported a definite failure, and the fork existed.
- **Cause:** `fork_tenant_with_settings` returned the source's error before it examined the new name.
- **Fix:** if the source cannot be opened, the fork settles any activation of the name that is in flight, and reports
  `TENANT_EXISTS` if the tenant exists. A successful fork sends no more requests than before.
- **Tests:** `undo::repeated_fork_of_a_deleted_source_reports_that_it_exists`.
