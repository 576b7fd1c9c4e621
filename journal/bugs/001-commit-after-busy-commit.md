# Bug 1: a COMMIT succeeded and wrote nothing, or half

- **Found by:** model-run checks of the page layer and of related data paths.
- **Cases:** `tests/cases/sql/commit_after_busy_commit_is_lost.py` (also `--large` and `--retry-commit`),
  `tests/cases/sql/busy_commit_pools_uncommitted_schema.py`.
- **Symptom:** on a filling tenant a COMMIT failed with `SQLITE_BUSY`. The next COMMIT succeeded with no
  write, or with only the spilled pages, and the pooled connection kept the uncommitted schema.
- **Cause:** a request that has yielded the write lock takes it again in `SQLITE_FCNTL_COMMIT_PHASETWO`.
  By then the pager has closed its journal and marked its pages clean, but SQLite treats `SQLITE_BUSY`
  as repeatable and keeps the transaction open.
- **Fix:** `control_file` returns only `SQLITE_IOERR` or `SQLITE_FULL` for a failed commit, the two codes
  that put the pager into its error state. SQLite then rolls back and drops its cache and schema, and the
  session refuses the rest of the transaction. The client still sees `SQLITE_BUSY`.
- **Tests:** `vfs::tests::failed_commit_ends_the_transaction_and_discards_cached_pages_and_schema`.
- **Cost:** such a COMMIT cannot be repeated; the transaction must run again.
