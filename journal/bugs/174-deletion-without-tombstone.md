# Bug 174: a deletion succeeded without its tombstone

- **Found by:** a model-run check of the operator's tools.
- **Case:** `tests/cases/backup/deletion_succeeds_without_tombstone.py`.
- **Symptom:** after a deletion during which manifest writes failed, `tenants` listed the tenant and `restore-points`
  returned `TENANT_NOT_FOUND` until the next sweep. Tokens that were issued meanwhile were revoked too.
- **Cause:** the owner acknowledged after the seal, and only logged the failure of the tombstone, which also dates the
  revocation.
- **Fix:** success needs the tombstone; otherwise the result is `OUTCOME_UNKNOWN`, and the owner retries every second.
  `restore-points` writes a missing tombstone itself. If the owner dies as well, the name stays in `tenants` until the
  next sweep, as after any unknown outcome that no command has settled.
- **Tests:** `undo::deletion_without_a_tombstone_is_not_acknowledged_and_is_completed_later`,
  `deletion::restore_points_list_a_tenant_whose_tombstone_is_missing`.
- **Cost:** such a deletion returns an error in place of 204.
