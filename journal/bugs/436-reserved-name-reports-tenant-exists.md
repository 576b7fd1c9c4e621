# Bug 436: `TENANT_EXISTS` for a tenant that does not exist

- **Found by:** a model-run check of the operator's tools.
- **Case:** `tests/cases/administration/reserved_name_reports_tenant_exists.py`.
- **Symptom:** while a killed import reserved the name, `PUT` and `undelete` got `TENANT_EXISTS`, which promises a complete tenant.
- **Cause:** both errors had one code.
- **Fix:** a reserved name gives `UNAVAILABLE`, with the cause in its message.
