# Bug 200: on a stalled disk, a long reader stops the expiry of streams

- **Found by:** a model-run check of the fix of bug 88, which caused it.
- **Cases:** `tests/cases/local_disk/stalled_disk_stops_stream_expiry.py`.
- **Symptom:** with `TMPDIR` frozen, an abandoned `BEGIN IMMEDIATE` never expired, and every write failed until the disk resumed.
- **Cause:** a checkpoint wrote a reader's pages to `TMPDIR` under the lock of their index. The end of that reader's snapshot took the same lock, and the tenant's stream expiry waited for it.
- **Fix:** the index and the file have separate locks. The end of a snapshot takes only the first, and the disk task closes the file. A read that waits 3 s for the file fails as expired.
- **Test:** `crates/pagefill-volume/tests/stalled_temporary_file.rs`.
- **Cost:** the file is closed about 100 ms after its last reader has ended.
