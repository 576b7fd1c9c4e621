# Bug 496: a tenant with a gap in its log could not be deleted

- **Status:** fixed.
- **Found by:** a model-run check of the fixes for lost log records.
- **Symptom:** `delete` failed with the gap, so the tenant could not be purged, and its name could not be used for a restored state.
- **Cause:** a deletion is a seal, which needs an owner, and its tombstone needs the whole log.
- **Fix:** if the bucket proves a gap, a deletion that has failed writes the tombstone without a seal. Nothing in the bucket then fences an owner, so every registered server must confirm the manifest before and after. The name's next tenant starts 1,000 epochs later. The retained timeline ends after the last known record, so `undelete` fails until the lost ones are back, and never gives an older state. An entry in `history` lets `copy` follow the deletion; without it, the name failed every later round as diverged.
- **Test:** `recovery::tenant_with_a_lost_record_is_deleted_and_undeleted_only_with_that_record`, and `tests/cases/backup/tenant_with_lost_records_cannot_be_deleted.py`.
- **Cost:** a deletion that fails with `UNAVAILABLE` reads the log, for at most 5 s.
- **Limits:** a copy that lacks the lost records fails for that name until the deleted tenant is purged or expires. An owner that is cut off from all servers for so long that its member record is gone goes on serving the deleted tenant, until it reads the manifest.
- **Rejected:** a restore in place across the gap. An owner that the bucket no longer shows could go on acknowledging writes to the same tenant. `fork --txid`, a deletion and a fork back give the same state.
