# Review against SQLite, S3 and Hrana

The VFS, the B-tree parser, the store client and the stream code were compared with what SQLite, S3
and Hrana require, and every stated limit was exceeded on a real cluster. Each suspicion was
reproduced before it was fixed. None of the defects lost an acknowledged write.

## Defects

### A pooled connection refused valid SQL after a schema change
After `ALTER TABLE t ADD c` on one connection, `INSERT INTO t VALUES (1, 2)` failed three times out
of three with "table t has 1 columns but 2 values were supplied". SQLite compiles against its cached
schema and verifies it when the statement runs, or after certain errors such as "no such table".
A wrong number of values is not one of them, and the failed connection went back to the top of the
pool. Any migration could cause this.

Verifying the schema before every statement would add a read transaction to each query. Instead a
compile error reads the schema table and compiles once more, which costs nothing on success.

### `changes()` depended on the connection
Three designs, in order:
1. A replacement function that fails until the stream has written. `UPDATE` and then
   `SELECT changes()` in the next request failed.
2. The owner keeps the connection after a commit, for 16 such streams. An `UPDATE` that matches no
   row commits nothing, and that is the case for which programs call `changes()`. It also failed
   after a failover or an eviction, and `INSERT INTO t VALUES (changes())` as a stream's first write
   read the count of another stream.
3. The baton carries `changes()` and `total_changes()` beside `last_insert_rowid()`. SQLite has no
   setter for them, so `counters.rs` records the connection's values when a stream takes it and
   translates. The second kind of stream and its eviction are gone. A test alternates two
   connections and compares with a single stock connection.

One case stays inexact: within a trigger, during the first write on a connection, after trigger
statements that changed no row, `changes()` can return the stream's previous count instead of 0.

### An allocation failure caused a chain of takeovers
`sqlite3_column_text` returns NULL when it cannot allocate, and `rusqlite` then panics. With a UTF-16
database and a small heap limit, one request panicked after its first statement had committed
locally. The router retried in a new epoch, which discarded that commit as it should, and panicked
again: 60 epochs in 15 s. The panic is now caught at the value, where a write with `RETURNING` can
still be rolled back, and becomes `SQLITE_NOMEM`.

### An overloaded tenant refused the request that would have relieved it
With 1,024 writers waiting for the write lock, the requests of the transaction that held the lock got
`OVERLOADED`, so it could only time out. Requests of an open stream now skip admission; streams have
their own limit. Of 1,200 concurrent writes, 1,024 now succeed and 176 are refused.

### The response limit did not bound memory
| Query, with a limit of 32 MiB | Before | After |
|---|---|---|
| Two texts of 15 million control characters | 180 MB response, owner at 736 MiB | refused, 102 MiB |
| One row of 60 blobs of 15 MB | refused, owner at 1,896 MiB | refused, 903 MiB |

The estimate ignored JSON escapes and column names, and a row was copied whole before it was
checked. The remaining 903 MiB is SQLite's own copy of the row, which its heap limit bounds.

## Suspicions that were wrong
- **The lock-byte page at 1 GiB**, which SQLite never writes. A tenant grew across it, shrank and
  grew again, with and without auto-vacuum, and then lost its owner. The filled file equaled the
  restored one and passed `integrity_check`.
- **A `zeroblob` result under a full heap** gives `SQLITE_NOMEM` without a panic.
- **A column name that is not UTF-8**, from an imported file, gives `SQLITE_AUTH`: `rusqlite` catches
  its own panic in the authorizer. The message is poor, but nothing is damaged.

Reading found no mismatch in the VFS's locks, short reads and commit detection, in the payload and
varint formulas, or in the handling of S3's 404, 409 and 412 on conditional writes.

## Measurements
All through a server that is not the owner.

- libsql-client-ts's own suite (commit 889a2ec): 140 of 152 pass over HTTP and 139 over WebSocket,
  and none fails. The rest are skipped, by the suite or because they need its own test server.
- A cursor of 400 MiB raised peak resident memory by 12 to 28 MiB on the proxy and by 33 to 71 MiB on
  the owner. The spool files are not counted, and on tmpfs they are memory too.
- `tests/clients/run_limits.py`, with a SQLite heap limit of 256 MiB: the owner peaked at 330 MiB and
  the proxy at 108 MiB.

## Known gaps
- The time limit is for each statement, so a long pipeline or a busy transaction can hold a thread
  or the write lock without bound.
- Temporary tables and sorts have no size limit other than that of `TMPDIR`.
- Limits on requests count them and not their bytes. Many concurrent requests of 32 MiB are bounded
  only by that count.
- Error messages, and a cursor's entries other than rows, do not count toward a size limit.
- `Store::list_before` assumes that keys are listed in order, which S3's directory buckets do not do.
