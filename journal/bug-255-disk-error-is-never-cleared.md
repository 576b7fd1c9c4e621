# Bug 255: after a brief full disk, a server took no tenants for balance

- **Found by:** a model-run check of the core.
- **Case:** `tests/cases/pages/disk_error_is_never_cleared.py`.
- **Symptom:** a standby's disk was full for 8 s. A minute later the servers owned 10, 5 and 0 tenants, until one idle
  tenant was written again.
- **Cause:** only a page write or the sync of a complete file cleared a volume's disk error, and an idle standby does
  neither. A server with such an error reports no free space.
- **Fix:** a successful sync clears an error that began with a sync.
- **Test:** `resources::successful_sync_of_an_incomplete_file_clears_the_error_of_a_failed_one` in `pagefill-volume`.
- **Cost:** none.
- **Open:** in an incomplete file, an error that began elsewhere, as in a page write or an eviction, still takes a page
  write to clear. `expected_failure_of_bug_255_idle_volume_keeps_the_error_of_a_page_write` shows it. Clearing it at any
  successful sync was considered and not built: a sync does not show that pages can be written, so a server with a failing
  disk would take tenants. A fix needs a periodic probe that writes a page.
