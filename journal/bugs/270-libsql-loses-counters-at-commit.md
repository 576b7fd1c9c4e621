# Bug 270: `last_insert_rowid()` and `changes()` were 0 on a client's next stream

- **Status:** fixed.
- **Found by:** a model-run check of the clients.
- **Case:** `tests/cases/clients/counters_of_a_closed_stream_are_zero.py`, also with `--websocket`.
- **Symptom:** after `execute("INSERT ...")` of `@libsql/client`, the next statement stored 0 for `last_insert_rowid()`.
- **Cause:** the client closes its stream after each statement and drops the baton, so its next request is that of a new connection. No server can restore the counters.
- **Fix:** the three SQL functions fail with `STREAM_STATE_DISCARDED` while their stream has not set them, unless the client is native.
- **Tests:** `crates/pagefill-sql/tests/session/counters.rs`.
- **Cost:** a program that reads 0 from a new connection, as a baseline for `total_changes()`, now gets the error.

## The first fix predicted from the text

It refused a statement of the `libsql` packages that had the token `last_insert_rowid` on a new stream. That missed `@libsql/client`, `changes()`, views, triggers and defaults. It also refused an `INSERT` whose later rows read the rowid of its earlier ones, and the exemption for those stored 0 again whenever SQLite evaluated all rows first. Failing in the function needs no prediction.

## What the simple rule missed

- **A trigger that tests `changes() = 0`** after its own `UPDATE` is a common upsert, and must work in a stream's first write. SQLite has no call that tells a trigger's count from the connection's. So the write is run again with the connection's count at 251, and `changes()` fails only if it still reads 251. A trigger can change exactly 251 rows, so one more run uses 257.
- **A write that changes no row, and rowid 0,** set a counter to the value of a new stream. Two flags record that. The baton's encoding had one spare boolean, but a server of `0fdca77` would have read it as permission to cascade in `DROP TABLE`. So the flags follow the baton's text, and reach the owner beside the client profile.
