# Transactions larger than memory

## Problem

`CREATE INDEX` on 50 million rows was interrupted after 30 s. `VACUUM` of 2.5 GB took 5 GB of memory and failed at the limit of 2 GiB. A transaction was in memory twice: its pages, and SQLite's journal of their old versions. A `VACUUM` or a sort also needed one file in `TMPDIR`, of at most 4 GiB. And a large commit was uploaded after it had become visible, so every read of the new schema waited for the upload.

The log already had the rest. A commit of over 4 MiB is a layer of its own that one record names, and standbys, compaction, collection, forks, `restore`, `verify` and `copy` handle that. So no format or message of the commit path has changed, and `0fdca77` takes such a tenant over (`tests/cases/upgrade/spilled_commits.py`).

## Decisions

The rejected options were not built.

| Question | Chosen | Rejected |
|---|---|---|
| Where pages spill | A sparse, verified file with each page at its own offset. A bitmap is its whole index, and it serves as the page versions until the checkpoint | An append-only file: its index grows by tens of bytes a page |
| When they spill | Beyond an eighth of `--page-memory`, or 8 MiB under memory pressure. Up to 128 MiB a commit thus still survives a failed disk or a store outage | Waiting for memory, which this replaces. Bugs 129 and 156 were rollbacks that waited |
| When they are uploaded | After SQLite's last write and before the commit point, with the write lock | While the statement runs: pages are rewritten, and a layer must be in B-tree order for cold reads. After the commit point: reads wait, and nothing can be cancelled |
| A request with several commits | One upload at its end, while readers keep the state before its first commit | A layer for each: the request has one idempotency record, which must enter the log with all its commits |
| The journal | A file of the VFS, with its first 32 MiB in memory | `journal_mode=MEMORY` has no limit, and the mode cannot change inside a transaction |
| The journal of a `VACUUM` | Discarded after `SQLITE_FCNTL_OVERWRITE`, and the old pages are not read. A rollback fails at its first read, after which SQLite empties its cache | Keeping it: one more copy of the database, and a fetch of every free page in a tenant that fills |
| The client's timeout | It counts only the time in which no responsive server has held a copy for a third of it | A deadline of hours: a client of a dead cluster would wait that long |

A cancelled or failed upload leaves segments that no record names. Collection deletes them once the retained log has passed their txid, as after any failed attempt.

## Measurements

Three servers and the stand-in on one heavily loaded machine, with default settings and files in memory. Each row is one run of an optimized development build, through a server that is not the owner, with about 40 checked point reads a second beside it. Memory is the owner's `VmHWM` during the statement. It includes what the owner held before, 240 to 370 MiB after a fill, and any snapshot that was running. No read failed. Times say little, as the load varied by a factor of three.

| Tenant | Statement | Seconds | Peak MiB | Slowest read, ms |
|---|---|---|---|---|
| 1.1 GB, release build of `e4f45971` | `VACUUM` | 10 | 2,732 | 2,831 |
| 1.1 GB | `VACUUM` | 13 | 484 | 78 |
| 1.0 GB, no page local, fill capped at 5 MB/s | `VACUUM` | 22 | 334 | 143 |
| 4.9 GB, 50 million rows, `replicated` | `CREATE INDEX` of 0.7 GB | 64 | 495 | 134 |
| The same, 5.6 GB | `VACUUM` | 54 | 535 | 24 |
| 7.4 GB, no page local, fill capped at 5 MB/s | `VACUUM` | 79 | 344 | 177 |
| The same, filled | `CREATE INDEX` of 1.2 GB | 30 | 407 | 75 |
| 3.9 GB in 7.7 million pages of 512 bytes, `replicated` | `VACUUM` | 155 | 519 | 31 |
| 2.2 GB, incompressible | `VACUUM` | 31 | 574 | 46 |
| The same, beside a snapshot | Copy, drop and rename of the table | 34 | 731 | 75 |

30 GB was not run. The tenant with small pages has the page count of 31 GB, which sizes the page index and the bitmaps. Checksums grow with bytes instead: 0.1% of each temporary file, and of the pages that a checkpoint has written since the last sync.

A statement of 100 s succeeded through plain Hrana, the proxy and `migrate`, whose client timeout is 60 s.

## What went wrong

- The last row first took 900 MiB. A segment kept the encoder's buffer of up to 32 MiB, and 16 were in flight. An exact copy and 8 in flight gave 731; the two were not measured apart. The first five rows are from before that change.
- SQLite allocates a statement journal's buffer whole unless the journal mode is `MEMORY`. Its 64 KiB exceed what an inline run may allocate, so the buffer is now 8 KiB.
- A schema change that gives up the write lock at a miss would be overtaken, and run up to five times. It keeps the lock.
- An index of just under 128 MiB does not spill, so reads still waited for its upload: 0.7 s with 4 KiB pages, and 6.8 s with small pages under load.
