# Bug 383: a standby keeps a whole stale file

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of missing pages.
- **Case:** `tests/cases/replication/standby_keeps_whole_stale_file.py`.
- **Cause:** dropped pages leave the bitmap without a hole being punched, and the trim frees only present pages.
