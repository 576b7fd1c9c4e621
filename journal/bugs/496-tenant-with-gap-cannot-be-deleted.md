# Bug 496: a tenant with a gap in its log cannot be deleted

- **Status:** open. A fix was tried and undone, as it could lose data.
- **Found by:** a model-run check of the fixes for lost log records.
- **Symptom:** `delete` fails with the gap, so the tenant cannot be purged, and its name cannot be used for a restored state. `fork --txid` gives that state under another name.
- **Cause:** a deletion is a seal, which needs an owner, and its tombstone needs the whole log.
- **Tried:** `68efbf2e` wrote the tombstone without a seal once every server had confirmed the manifest, and started the name's next tenant 1,000 epochs later. `undelete` was to fail until the lost records were back. It caused [bug 518](518-undelete-after-gap-loses-commits.md) and [bug 519](519-previous-release-undeletes-gap.md). A safe form needs a manifest version that `0059abb1` refuses, and must keep the group's logs.
- **Rejected:** a restore in place across the gap. An owner that the bucket no longer shows could go on acknowledging writes to the same tenant.
- **Test:** `tests/cases/backup/tenant_with_lost_records_cannot_be_deleted.py`, an expected failure.
