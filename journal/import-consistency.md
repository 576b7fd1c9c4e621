# Importing a database that is not at rest

## Problem

The uploader reads a plain file in parallel and assumes that nothing changes it. Users bring a file with a `-wal` beside it, a crash image with a hot journal, a read-only mount, or a database that their application is writing. Uploading the main file alone silently drops commits (WAL) or uploads half a transaction (journal).

## Options

| Option | For | Against |
|---|---|---|
| Refuse when `-wal` or `-journal` exists | Trivial | Almost every production database is in WAL mode. A rollback-mode writer can also start after the check |
| Open it writable and checkpoint | No copy | Rewrites the user's file and deletes their log or journal, which may be the only evidence of a crash |
| `VACUUM INTO` | One statement | Rebuilds every B-tree, can change rowids, and gives up byte identity with the source |
| Always the backup API | One code path | 30 GB of scratch space, and twice the time: see below |
| Parse the WAL ourselves and overlay it | Never copies | A second implementation of WAL recovery and of the shared-memory locks |
| Choose by state (built) | No copy in the common case | Three paths |

Measured on a 1.0 GB database, release build, stand-in store at its defaults, on a shared machine with load average 24, alternating: in place 2.5 s and 2.0 s; through the backup API (`--copy`) 4.1 s and 5.0 s.

## Details that decide correctness

- A read transaction is enough to freeze the main file. In rollback mode it blocks commits. In WAL mode with an empty log, the reader's mark stops any checkpoint from writing to the main file, while writers continue in the log. The log's length is examined after the transaction has begun, never before.
- SQLite's locks are POSIX locks, and a process loses all of them on a file when it closes any descriptor of that file. The uploader opens the file itself, so correctness would depend on when it closes it. The SHARED lock is therefore repeated as an open file description lock. It is taken second: taken first, it would deadlock with a writer that holds PENDING and waits for us while SQLite waits for it.
- A read-only connection to a closed WAL database creates empty `-wal` and `-shm` files and cannot remove them. So the connection is writable exactly when there is no log or journal for it to apply.
- A read-only connection cannot roll back a hot journal, or index a log in a read-only directory. Both fail with `SQLITE_READONLY` or `SQLITE_CANTOPEN`, which selects the third path: copy the files, check that their lengths and times did not change, recover the copy. The read-only directory was tried by hand as an unprivileged user, with and without a log.
- SQLite finds the log beside the target of a symbolic link, so the path is resolved first.
- In rollback mode the application's writers wait for the whole upload, which on a slow link is far longer than a local copy. `--copy` exists for that.

The mirror image applies to `restore`: a stale `FILE-wal` or `FILE-journal` would be applied to the restored file on its first open, so it refuses those as well as `FILE`.

## Refusing what a server cannot use

`import` copied bytes and `verify` checked that copy, so a zeroed page or a custom collation passed both. All test databases came from the SQLite that the servers link.

- Pages are checked by `PRAGMA quick_check`, which is linear; `integrity_check` also searches every index. Leaked pages and violated constraints are accepted, since SQLite works normally with them. A zeroed last page of an overflow chain is indistinguishable from data.
- The first schema check prepared an insert, an update and a delete for each table on a read-only connection to the file. It missed functions in CHECK constraints and in triggers, because the bundled SQLite parses neither for a read-only database. The schema is now created again in an empty database, through the same session type that a server uses, so the functions that servers add count as present.
- A view that uses an unknown function is accepted: it blocks no write and can be dropped.
