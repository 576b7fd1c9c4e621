# The SQL sandbox and the Hrana edge

## Problem
Unmodified libSQL clients send arbitrary SQL. It must stay inside one tenant, respect read-only
tokens, and run on connections that are pooled between clients and reached through a proxy hop.

## Read-only enforcement
| Option | Outcome |
|---|---|
| `PRAGMA query_only` for each request | Rejected without measuring: a flag pragma expires every prepared statement, so alternating tokens would defeat the statement cache, and a client can turn it off |
| The authorizer | Rejected: it runs at prepare time, so a statement cached under a read-write token would pass under a read-only one |
| `sqlite3_stmt_readonly` before each step | Chosen: a field read, and right for cached statements |

The chosen check misses statements that write through nested SQL: `PRAGMA optimize`,
`SELECT * FROM pragma_optimize` and FTS3's `SELECT optimize(t)`. The first is classified by name, the
other two are denied, and a commit hook vetoes any commit that is left.

## Why there is a lexer
SQLite applies flag pragmas while it *prepares* them. rusqlite detects a second statement by
preparing the tail, recursively. `SELECT 1; PRAGMA foreign_keys = OFF` would therefore fail and still
change the connection, and a long script would recurse once for each statement. Statements are split
before SQLite sees them. The same tokens give the routing hint and recognize `BEGIN READONLY`, which
stock SQLite rejects, and `BEGIN TRANSACTION READONLY`, which it takes for a named read-write
transaction. A full parser (`sqlite3-parser`) was not tried: the hint needs one keyword.

## Traps
- Resetting a half-read `DELETE ... RETURNING` commits it. A result over the size limit would have
  reported an error for an applied write. The statement is interrupted instead, which rolls back.
- A cached statement has the old columns until its first step, and `prepare` alone does not notice
  another connection's schema change. Columns are read after the first step, and `describe` first
  reads the schema table. The Python and Rust clients call `describe` before every query.
- `changes()` on a pooled connection returned the count of another client's write. There is no
  setter, so the function is replaced by one that fails until the stream has written. That was
  not enough; `specification-review.md` has the design that replaced it.
- Plain `VACUUM` runs `ATTACH ''` through the authorizer, so denying all of ATTACH breaks it.
- Setting `journal_mode` with the authorizer's IGNORE would return no row; it is rewritten to the
  query form, so a caller that reads the answer gets one.
- `LIBSQLITE3_FLAGS` in `.cargo/config.toml` would add the math functions only to builds from a
  checkout, not to `cargo install` of a package. They are registered from Rust instead.

## Cost
One run, in-memory table of 100,000 rows, 300,000 rowid reads, this crate at opt-level 1, on a busy
shared machine:

| Path | Time |
|---|---|
| rusqlite with a cached statement | 0.60 µs |
| `Session::execute` with `close` and `reset`, request construction included | 1.85 µs |
| The same with JSON parsing, classification and JSON encoding | 3.97 µs |
| `Session::new`, math functions included | 12 µs |

That is far below the cost of an HTTP request, so rows stay plain `Vec<Value>` with derived serde.

## Cursors
A live statement held across requests would pin a snapshot for as long as the slowest client reads.
The owner runs the batch to its end into a spool and hands out 1 MiB chunks by baton. The first plan
streamed those chunks straight to the client. That fails with single-use batons: the first line of
an HTTP cursor must carry the baton that follows the *last* chunk. So the edge collects the chunks in
a second temporary file. A result within one chunk takes one request and no file.

## WebSocket streams
`@libsql/client` sends `open_stream`, a statement and `close_stream` without waiting. Queued requests
are merged into one pipeline, so that a read batch ends in `close` and any server may answer it. A
trace on loopback showed that this was a wrong guess for an idle server: the stream's task usually
starts before the `close_stream` frame has arrived. The classifier therefore also recognizes the
client's closing `COMMIT`, `ROLLBACK` pair as ending the transaction. A linger timer would have added
its delay to every statement of an interactive transaction.

When a stream expires, retrying on a new one would silently lose temporary tables and pragmas, or run
the rest of a transaction in autocommit mode. A failed stream stays failed, and idle streams outside
a transaction get a keepalive request every 3 s.

## Conformance
libsql-client-ts's own suite (commit 889a2ec, `SERVER=test_v2`) passed on its first run against a
backend over plain SQLite: 140 tests over HTTP, 139 over WebSocket, none failing. The six WebSocket
tests that need the Python test server's `.close_ws` and `.close_tcp` commands were filtered out.

## Limits on a transaction's time and on temporary files

A client that kept sending statements could hold the write lock for ever, and a sort could fill `TMPDIR`.

- **Interrupting the running statement** at the transaction's deadline was rejected. SQLite then rolls back and returns to autocommit mode, so the client's remaining statements would commit one by one. Closing the stream has the same fault if a client takes a null baton for a new stream. The check is therefore between statements, and a timed-out transaction releases its locks but refuses everything until `ROLLBACK`.
- **`PRAGMA temp.max_page_count`** bounds temporary tables only, and `temp_store = MEMORY` would charge sorts to the heap that all tenants share. The VFS now serves temporary files itself and counts their lengths. SQLite does not tell `xOpen` which connection asks, so the limit is for the server, with a quarter for one file: a runaway sort fails before its neighbours do. One tenant with several open streams can still take it all.
- The first version missed the second copy of a cursor, on the server that received the request. That is the one that a slow client keeps.

Timing requests of unusual shapes found one quadratic cost of ours. 30,000 named arguments took 16 s, as each searched SQLite's list of names five times. With a hash map they take 3.9 s; Python's `sqlite3` takes 5.1 s, because SQLite's parser searches the same list.
