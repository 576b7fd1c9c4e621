# Bug 371: a server with a failed write-ahead log stays in its groups

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of delayed links.
- **Case:** `tests/cases/replication/server_with_failed_wal_stays_in_groups.py`.
- **Cause:** the speed probe tests only the data directory, and an owner does not check whether a peer persists.
