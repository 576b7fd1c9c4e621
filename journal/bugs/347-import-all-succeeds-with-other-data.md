# Bug 347: `import --all` succeeded although a tenant held other data

- **Status:** fixed.
- **Found by:** a model-run check of the known bugs.
- **Symptom:** after a rehearsal, or with an empty tenant of that name, it skipped the tenant and exited with 0.
- **Cause:** any existing tenant counted as imported.
- **Fix:** with a cutover, the source must list the activation or the claim that created the tenant, so later writes to the tenant do not matter. Without one, the tenant is downloaded, and its pages must equal those that the import would upload now.
- **Tests:** `migration::import_of_all_sources_skips_only_the_tenants_of_their_cutovers`, `migration::import_of_a_directory_reports_failures_and_resumes`, and `tests/cases/migration/import_all_succeeds_with_other_data.py`.
- **Cost:** a resumed import reads each finished source and tenant again. A plainly imported tenant that has been written since, or a replica of Litestream 0.3, is a failure until its source is removed.
- **Rejected:** the source's checksum in the manifest. It would accept a tenant with a rehearsal's writes, and refuse every tenant of an earlier release.
