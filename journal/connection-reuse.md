# Reusing a connection after a fault

Bugs 285 to 295 of `0059abb1`. The rules are in [the crate's README](../crates/pagefill-sqlite/README.md#connections), and the code in `pagefill-sql/src/executor/recovery.rs`.

## The problem

pagefill stops a run by failing a read or by an interrupt, thousands of times a second, and pooled the connection whatever had happened on it. SQLite treats such errors as rare, and ignores them in several nested statements: the load of the statistics, an R-Tree's constructor, FTS5's settings. The damage then passed to other clients, and into the bucket.

## Options

| Option | Why not |
|---|---|
| Repair the known places | The list came from one hour of testing, and changes with SQLite |
| Close a connection after every fault | Each miss, each inline run over 300 µs and each value over 24 KiB would parse the schema again. A standby's spare connection would be lost in the first answer |
| Delete inline runs | It avoids only four of the eleven bugs |
| Judge by the statement's result code | The harmful faults are exactly those that no code reports |
| Look for a nested statement at the time of the fault, with `sqlite3_next_stmt` | The progress callback also runs after a nested statement has halted, and while one compiles |
| Abort a virtual table's later uses, and protect only its first | FTS5 reads its settings again after each rollback. And searches often exceed 300 µs, so each would close its connection |
| **Record faults where they are injected, and prove the work plain** | Chosen |

## The evidence

- **Faults** are recorded by the VFS, the allocator and the progress handler, in a variable of the thread.
- **No virtual table:** if the schema has one, a statement is first compiled with `SQLITE_PREPARE_NO_VTAB`, and the result is cached. SQLite then follows views, triggers and foreign key actions itself. `rtreecheck()` is the one function that runs SQL, and the authorizer reports it. A schema without virtual tables needs no such compilation.
- **No schema load:** the file's schema version equals that of the last complete load, both before the statement and after a fault.
- **A schema change** is whatever the authorizer reports as one, so also a nested `CREATE TABLE` (bug 441). After failed or undone work that is not plain, `SQLITE_DBSTATUS_SCHEMA_USED` shows whether SQLite has dropped the schema, which then counts as not loaded.
- Other work makes an abortable run end before it starts, which costs no connection.

A stream's reset is `PRAGMA writable_schema = RESET`. It has two traps. It clears the flag by which SQLite drops an uncommitted schema at a rollback, so the session does that itself. And a full-text table's old instance keeps its pending terms, so a savepoint flushes them first, and the counters are restored afterwards (bug 442).

An aborted run now loses its cached pages, so its repetition read them again, and the profile counted both. On a loaded machine `standby_follows_its_cache_percent` then failed 20 of 24 runs, against 0 of 12 on `0059abb1`: a few pages that seemed reused displaced a whole table. An aborted run's reads no longer count.

## The search

`crates/pagefill-sqlite/tests/faults` fails the Nth read, write, allocation or progress callback of each statement of a corpus, for every N, after several histories of the connection. It then compares later answers and every stored page with those of new connections. It found two things that no script had:

- After `SQLITE_NOMEM` in a write, SQLite kept a transaction in which an FTS5 table could no longer work. A write that is not plain now loses its transaction after any fault, as SQLite's manual allows.
- The server's own queries, as in `ALTER COLUMN`, panicked when SQLite could not allocate a text.

With the rules switched off, seven of its nine searches fail, as do the tests of the single bugs.

## Cost

Cells are the median and range of three alternating runs. `538c7524` has other fixes too.

| | `0059abb1` | `538c7524` |
|---|---|---|
| Point read, µs of CPU: Hrana, on the owner | 81 (62 to 87) | 79 (76 to 80) |
| Through the client core | 86 (76 to 98) | 93 (90 to 97) |
| Hrana, forwarded | 155 (150 to 183) | 184 (162 to 204) |
| First answer from the bucket alone, median ms: indexed read | 171 (169 to 176) | 178 (165 to 180) |
| FTS5 search with a join | 178 (177 to 180) | 179 (173 to 181) |

The CPU figures are from `pagefill-bench cpu --tenants 30 --duration 3s` on a quiet machine of 32 cores. All ranges overlap, so three runs show no difference, but do not exclude one of 10 to 20%.

The first answers are of 30 forks of a 35 MB tenant in each run, one at a time, on one server with the stand-in store. That machine was overloaded, and the new build was a debug build. **A standby's first answer in a rack loss was not measured.**

These costs follow from the design, and were not timed:

- A statement on a virtual table, or on a table whose trigger writes one, always takes a blocking thread. On an incomplete tenant it also takes a pass of run-ahead and a permit for cold requests, even if its pages are local.
- A pass that gives such a statement a placeholder loses its connection, so the next pass parses the schema.
- In a schema with virtual tables, each new statement text is compiled twice.
