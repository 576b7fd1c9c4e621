# Bug 46: `import` accepted broken files, and creations reported a tenant that did not exist

- **Found by:** a model-run check of migration and of related data paths.
- **Cases:** `tests/cases/migration/import_accepts_failed_quick_check.py`,
  `tests/cases/migration/import_accepts_missing_default_function.py`,
  `tests/cases/migration/import_all_skips_missing_tenant.py`,
  `tests/cases/migration/import_all_skips_deleted_tenant.py`,
  `tests/cases/administration/superseded_creation_returns_false_conflict.py`.
- **Symptom:** a stale index or a missing function passed the checks. `--all`, create, fork and undelete said
  "exists" for a name that was only reserved, or deleted.
- **Cause:** only the first row of `quick_check` was read, and writes were described only for tables with
  triggers. A lost reservation was `TenantExists`, and `--all` read the manifest without the log.
- **Fix:** every finding counts but unused pages and violated constraints. Writes to every table are
  described, and a missing table in a trigger counts as a missing module. A superseded creation waits up to 5
  s for its successor, and else fails with `CreationSuperseded`. `--all` asks `finish_deletion`.
- **Tests:** `import::corrupt_database_is_refused_and_leaked_pages_are_not`,
  `import::schema_that_needs_an_extension_is_refused_with_its_name`, and storage's
  `import::superseded_creation_reports_an_existing_tenant_only_if_there_is_one`. The deleted tenant in `--all`
  has only its case.
- **Cost:** a trigger that names a dropped table is refused too.
