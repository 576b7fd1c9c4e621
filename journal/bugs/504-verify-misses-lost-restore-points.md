# Bug 504: `verify` passed although restore points were lost

- **Status:** fixed.
- **Found by:** a model-run check of the operator's tools.
- **Cases:** `tests/cases/backup/verify_misses_lost_restore_points.py`.
- **Symptom:** the store lost a replaced snapshot, or that of a deleted tenant. `verify --all` exited with 0, and
  `restore --txid` or `undelete` then failed.
- **Cause:** `verify_state` read only the current layers and the log tail of active tenants.
- **Fix:** it also reads the layers of each restore point, the log between the points and that log's large commits, for
  the active tenant and for the name's deleted tenants. After a failure it reads the manifest again, and skips what has
  expired or been purged meanwhile. Starting again might never end on a busy tenant.
- **Tests:** `verification::lost_objects_of_restore_points_and_deleted_tenants_are_named` and
  `tenant_that_is_purged_during_a_verification_is_skipped`.
- **Cost and limits:** `verify` reads all that the retention keeps, with one GET for each retained log record, and one
  more GET of each manifest. Its progress bar and reported size cover only the latest state. A tenant that has lost an
  old object fails it until the restore points that need the object expire.
