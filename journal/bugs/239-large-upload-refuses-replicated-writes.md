# Bug 239: a `replicated` tenant refused writes while a commit of over 128 MiB was uploaded

- **Found by:** a model-run check of the core.
- **Case:** `tests/cases/object_store/large_upload_refuses_replicated_writes.py`.
- **Symptom:** with no fault, a store link of 60 MB/s and one transaction of 200 MB, 25 of about 55 small writes got
  `UNAVAILABLE`. At the `bucket` level they waited and succeeded. Nothing was lost.
- **Cause:** after any unshipped commit, the backlog limit of a store outage counted the entry that was being uploaded.
- **Fix:** the exemption of [bug 158](158-large-commit-before-outage.md) now begins with the upload, and lasts while
  the store has not failed. Later writes wait behind that entry, so none of them is acknowledged meanwhile.
- **Rejected, by reading:** shipping the earlier commits first. Writers that are already queued would still be refused.
- **Test:** `upload_beyond_the_backlog_limit_refuses_writes_only_in_a_store_outage`.
- **Cost:** as at the `bucket` level, only `--page-memory` bounds the writes that wait behind an upload.
