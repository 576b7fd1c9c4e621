# Review against SQLite, S3 and Hrana

The VFS, the B-tree parser, the store client and the stream code were compared with what SQLite, S3
and Hrana require, and every stated limit was exceeded on a real cluster. Each defect below was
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

## Assumptions and their sources
The first pass relied on memory of the specifications. A second pass opened the sources below and
compared them with the code. It ran nothing, so its findings are not reproduced.

- **Hrana:** `docs/HRANA_3_SPEC.md` (commit 10b0591), `HRANA_2_SPEC.md` (c0bef53) and
  `HTTP_V2_SPEC.md` (a988500) in tursodatabase/libsql, each in full.
- **SQLite:** `sqlite3.h` and `sqlite3.c` 3.55.0, as bundled in `libsqlite3-sys` 0.41.0. The file
  format and VFS pages of sqlite.org were not available; the header and the source replaced them.
- **S3:** excerpts of the API reference, from copies of its pages and from the SDK documentation
  that is generated from it, and the source of `object_store` 0.14.3. No request went to Amazon S3.

### Confirmed
| Assumption | Code | Source |
|---|---|---|
| `COMMIT_PHASETWO` follows the truncation, precedes the unlock, and is never sent for a rollback | `vfs.rs` | `pager_end_transaction` is its only sender, and only `sqlite3PagerCommitPhaseTwo` sets `bCommit`. The header does not state the order of the truncation |
| A short read must fill the buffer with zeros | `vfs.rs` | `sqlite3_io_methods` |
| `xLock` only upgrades, and `xUnlock` gets `SHARED` or `NONE` | `vfs.rs` | `sqlite3_io_methods`, `pagerLockDb` |
| A file without a name is temporary | `vfs.rs` | `sqlite3_vfs` |
| A write that fails during rollback leaves no stale cached page | `transaction.rs` | `sqlite3PagerRollback` records the error, and `pager_unlock` then resets the cache |
| Reporting file format version 1 prevents WAL mode | `transaction.rs` | `lockBtree` opens a WAL when byte 19 is 2 |
| Header offsets, page size 1 for 65,536, at least 480 usable bytes | `btree.rs` | The format comment of `btreeInt.h`, `lockBtree` |
| The page count is valid if it is nonzero and offsets 24 and 92 agree | `btree.rs` | `lockBtree` |
| Page header, cell layout, varints, serial type sizes | `btree.rs` | The format comment, the varint comment, `sqlite3SmallTypeSizes` |
| Local payload length | `btree.rs` | `lockBtree`, `btreeParseCellAdjustSizeForOverflow` |
| A false condition gives 412; a concurrent write gives 409 and should be retried | `store.rs` | PutObject, `If-Match` and `If-None-Match` |
| 409, 412, and 404 under `If-Match`, all lead to a read of the object | `attempt.rs` | `object_store` maps them to `AlreadyExists` or `Precondition` |
| A delete takes 1,000 keys, and an absent key counts as deleted | `store.rs` | DeleteObjects |
| A general purpose bucket lists keys in order | `store.rs` | ListObjectsV2 |
| A request reads one range | `store.rs` | GetObject, `Range`. `read_object` verifies the returned range and length itself |
| The message of an error contains `status code: ` and the body | `error.rs` | `client/retry.rs` of `object_store` |
| Field names, type tags, optional fields, integers as strings, ignored unknown fields | `protocol.rs`, `value.rs` | Hrana 3, shared structures; Hrana 2; HTTP 2 |
| A skipped step makes both `ok` and `error` false; named arguments override positional ones | `session.rs`, `statement.rs` | Hrana 3, conditions and statements |
| Subprotocols, repeated `hello`, order within a stream, back-pressure, closing on an invalid frame | `sql/websocket*.rs` | Hrana 3 over WebSocket |
| Stored SQL belongs to the connection; closing an unused id is no error; closing a stream closes its cursor | `sql/websocket_router.rs` | Hrana 3, requests |
| A cursor response is a line with the baton, then a line for each entry | `sql/http.rs` | Hrana 3, `v3/cursor` |

### Contradicted
None of these loses data or changes a query's result.

| Source | Code | Effect |
|---|---|---|
| Hrana 3: a server must support Protobuf | JSON only | `GET v3-protobuf` fails and `hrana3-protobuf` is not negotiated. `docs/sql.md` states the omission |
| Hrana: a baton should be unpredictable and unforgeable | It is unsigned, and its stream identifier comes from `fastrand`, which is not cryptographic | The token is verified for each request and streams belong to one tenant, so only that tenant's clients could guess each other's batons |
| Hrana: each response should have a new baton | A stream without state repeats its baton while its counters are unchanged | A stream with state does get a new baton, valid for one request |
| Hrana 3: `store_sql` with an id in use is a protocol error, which should close the WebSocket | An error response | Hrana 2 calls it only an error |
| Hrana 3: a failed cursor can end with an `error` entry | `CursorEntry` has no such variant | The batch ends before the response starts, so the request itself fails |
| ListObjectsV2: a directory bucket does not list in order. `object_store` promises no order at all | `list_before` stops at the first key that is not before `end_key` | Its only bounded caller is garbage collection, which would leave some log records undeleted |
| The ETag is no digest of the contents under SSE-KMS or SSE-C | The comment on `Version` says that equal contents have equal versions | `create` and `replace` recognize their own write by its bytes, not by its ETag |
| DeleteObjects reports the failure of one key inside a 200 response; `object_store` formats it as `(code: AccessDenied)` | `error.rs` finds no status and classifies it as transient | A missing delete permission is retried and reported as unavailability |
| Without `s3:ListBucket`, an absent key gives 403 instead of 404 (AWS re:Post) | Only 404 means absent | Reads of absent keys are rejected, so the permission is required |

The same reading found a defect that involves no specification. `StreamTask::open_cursor` does not
update `is_autocommit`. If a cursor's batch ends a transaction, a WebSocket stream that has other
state gets no keepalive, and expires if it then stays idle for 60 s.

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

### Fixed afterwards

Stream identifiers now come from a hash keyed by the operating system, a per-key `AccessDenied` is permanent, `open_cursor` resumes the keepalive, and the ETag comment is corrected. The first three were not reproduced and have no test of their own. The manual now asks for a general purpose bucket and names the four permissions.
