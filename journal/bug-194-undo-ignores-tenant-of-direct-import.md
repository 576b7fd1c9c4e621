# Bug 194: `cutover --undo` succeeded while the tenant of `import --cutover` existed

- **Found by:** a model-run check of the fix of [bug 23](bug-23-activation-after-undo.md).
- **Case:** `tests/cases/migrate/undo_ignores_tenant_of_direct_import.py`.
- **Symptom:** source and tenant both accepted writes, also where the import had followed `pagefill cutover`, after
  which the changelog promised a refusal.
- **Cause:** the import removed its activation from the source once it had succeeded, and claims no cutover id.
- **Fix:** the entry stays. The undo refuses while any tenant has that name, as for a follower's claim, so also after
  an undeletion.
- **Tests:** `migration::undo_refuses_while_the_tenant_of_a_direct_import_exists`.
  `undo_cancels_the_activation_of_a_killed_import` relied on the old behavior for its last check, and now passes `--force`.
- **Cost:** the undo of a finished `import --cutover` needs credentials.
