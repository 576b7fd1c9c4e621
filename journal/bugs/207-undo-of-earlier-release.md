# Bug 207: the undo of a cutover by `2c31e40` succeeded while its tenant existed

- **Found by:** a model-run check of migration.
- **Case:** `tests/cases/migration/undo_ignores_tenant_of_previous_release.py`.
- **Symptom:** source and tenant both accepted writes, although the manual promises a refusal.
- **Cause:** that release's fence lists no activation and no cutover id, which the undo took for no import.
- **Fix:** the source names neither store nor tenant, so the undo cannot check, and refuses. A cutover that replaces
  such a fence records that in a table, since the earlier import may have finished all the same.
- **Tests:** `migration::undo_refuses_the_fence_of_an_earlier_release_without_force`.
- **Cost:** such an undo needs `--force` also when no tenant exists.
