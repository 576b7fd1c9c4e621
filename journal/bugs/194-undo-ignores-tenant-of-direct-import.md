# Bug 194: `cutover --undo` succeeded while the tenant of `import --cutover` existed

- **Found by:** a model-run check of the fix of [bug 23](023-activation-after-undo.md).
- **Case:** `tests/cases/migration/undo_ignores_tenant_of_direct_import.py`.
- **Symptom:** source and tenant both accepted writes, also where the import had followed `pagefill cutover`, after
  which the changelog promised a refusal.
- **Cause:** the import removed its activation from the source once it had succeeded, and claims no cutover id.
- **Fix:** the entry stays. The undo refuses while any tenant has that name, as for a follower's claim, so also after
  an undeletion.
- **Tests:** `migration::undo_refuses_while_the_tenant_of_a_direct_import_exists`.
  `undo_cancels_the_activation_of_a_killed_import` relied on the old behavior for its last check, and now passes `--force`.
- **Cost:** the undo of a finished `import --cutover` needs credentials.

## After a lost reply and an undeletion

- **Found by:** a model-run check of the fix of [bug 206](206-superseded-import-reports-success.md).
- **Symptom:** the activation's reply was lost, and the tenant was deleted and undeleted before the import read the
  manifest again. The undo then succeeded. An interrupted import said that the tenant would not appear.
- **Cause:** the undeletion changes the first epoch, so the import took itself for superseded and removed its entry.
- **Fix:** the entry always stays, and a cancellation reports any active tenant of that name.
- **Tests:** `tests/cases/migration/undo_ignores_undeleted_tenant.py`,
  `import::cancellation_of_an_activation_reports_the_undeleted_tenant`.
- **Cost:** if an import of another file supersedes the activation, the undo needs `--force` while that tenant exists.
