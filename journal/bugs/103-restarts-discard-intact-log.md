# Bug 103: An intact write-ahead log stopped supplying its commits after many starts

**Found by** a model-run check of the core.

**Cases:** `tests/cases/local_disk/restarts_discard_intact_wal.py`.

**Symptom.** After 65 starts without the disk, or 256 with it, the tenant stayed closed, and `accept-data-loss` left 0 of 20 rows.

**Cause.** The lists of missing logs and of a log's processes dropped their oldest element, which was the one with the commits.

**Fix.** Neither is truncated. An idle tenant can name a dead process for months, so no element is known to be unneeded.

A log of 327 MB with `--wal-size 128MiB` is no leak: a file takes four times its snapshot, which holds the whole backlog. Such a file now shrinks when it is reused.

**Tests.** `log_counts_after_many_starts_without_it`, `log_donates_after_many_restarts`, `file_that_a_backlog_has_grown_shrinks_when_it_is_reused`.

**Cost.** At most 10 bytes in each snapshot for each restart, and 20 in the mark for each start without the log.
