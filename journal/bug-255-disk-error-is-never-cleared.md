# Bug 255: after a brief full disk, a server took no tenants for balance

- **Found by:** a model-run check of the core.
- **Case:** `tests/cases/pages/disk_error_is_never_cleared.py`.
- **Symptom:** a standby's disk was full for 8 s. A minute later the servers owned 10, 5 and 0 tenants, until one idle
  tenant was written again.
- **Cause:** only a page write or the sync of a complete file cleared a volume's disk error, and an idle standby does
  neither. A server with such an error reports no free space.
- **Fix:** a successful sync clears an error that began with a sync.
- **Test:** `resources::successful_sync_of_an_incomplete_file_clears_the_error_of_a_failed_one` in `pagefill-volume`.
- **Cost:** none. An error that began elsewhere, as in a page write or an eviction, still takes a page write to clear.
