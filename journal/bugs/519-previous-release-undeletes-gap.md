# Bug 519: `0059abb1` undeleted a tenant with a gap to an older state

- **Status:** fixed, and in no release.
- **Found by:** a model-run check of the fixes of backups.
- **Symptom:** after a rollback, `undelete` succeeded with 0 of 5 rows, or reused txids.
- **Cause:** the fix of [bug 496](496-tenant-with-gap-cannot-be-deleted.md) stored a timeline whose txid was before its end, which that release misreads.
- **Fix:** that fix is undone.
- **Test:** the expected failure of bug 496 shows that such a tenant is not deleted.
