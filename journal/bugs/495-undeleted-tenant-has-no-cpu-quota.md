# Bug 495: an undeleted tenant had no CPU quota

- **Status:** fixed, unless another tenant has had the name meanwhile.
- **Found by:** a model-run check of the known bugs.
- **Cause:** a deleted tenant's entry has no field for its CPU quota, statement timeout and standby cache, so the deletion cleared them.
- **Fix:** they stay in the tombstone. Each activation replaces them, except the undeletion of the tenant that was deleted last.
- **Test:** `undo::cpu_quota_returns_with_an_undeletion_and_passes_to_no_other_tenant`.
- **Expected failure:** `undo::expected_failure_of_bug_495_cpu_quota_is_lost_after_another_tenant_of_the_name`.
- **Limits:** earlier tenants of a name would need a new version of the manifest. `import --cutover` or `--follow` of `0059abb1` gives the three settings to the name's next tenant.

An undeletion also lowers `tokens_valid_from_ms` to the deleted tenant's own. That is intended: `revoke`, and the deletion of each later tenant of the name, raise that value too.
