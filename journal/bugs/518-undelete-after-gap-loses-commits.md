# Bug 518: `undelete` after a deletion with a gap lost `replicated` commits

- **Status:** fixed, and in no release.
- **Found by:** a model-run check of the fixes of backups.
- **Symptom:** of 8 acknowledged rows, 5 came back after the lost records had been put back.
- **Cause:** the fix of [bug 496](496-tenant-with-gap-cannot-be-deleted.md) ended the timeline at the bucket's last record, without the commits that only the group had.
- **Fix:** that fix is undone.
- **Test:** the expected failure of bug 496 shows that such a tenant is not deleted.
