# Bug 255: after a brief full disk, a server took no tenants for balance

- **Found by:** a model-run check of the core.
- **Case:** `tests/cases/local_disk/disk_error_is_never_cleared.py`.
- **Symptom:** a standby's disk was full for 8 s. A minute later the servers owned 10, 5 and 0 tenants, until one idle
  tenant was written again.
- **Cause:** only a page write or the sync of a complete file cleared a volume's disk error, and an idle standby does
  neither. A server with such an error reports no free space.
- **Fix:** a successful sync clears an error that began with a sync. Any other error, as of a page write or an eviction,
  schedules a sync. If that succeeds and no page is staged, the volume reads one present page, verifies it and writes it
  back under the file lock. Success clears the error, and a failure repeats both after 5 s.
- **A bug of the first fix:** a successful sync also cleared the error of a later page write that had the same text, as on
  a full disk, so no probe followed. A failed page write now resets the sync's error.
  `resources::successful_sync_keeps_the_error_of_a_page_write_that_follows_a_failed_sync` shows it. By reading, a write
  that fails during the first failing sync is still cleared, until another write fails.
- **Rejected, by reading:** clearing any error at a successful sync, which does not show that pages can be written.
- **Tests:** `resources::successful_sync_of_an_incomplete_file_clears_the_error_of_a_failed_one` and
  `resources::idle_volume_keeps_the_error_of_a_page_write_only_until_the_disk_recovers` in `pagefill-volume`.
- **Cost:** a sync and a page write every 5 s for each volume with a disk error. That write needs no free space, so a
  nearly full disk can pass it. The server then reports the free space that it measures.
