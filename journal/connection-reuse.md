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
- Other work makes an abortable run end before it starts, which costs no connection.

A stream's reset is `PRAGMA writable_schema = RESET`. It has two traps. It clears the flag by which SQLite drops an uncommitted schema at a rollback, so the session does that itself. And a full-text table's old instance keeps its pending terms, so a savepoint flushes them first.

## The search

`crates/pagefill-sqlite/tests/faults` fails the Nth read, write, allocation or progress callback of each statement of a corpus, for every N, after several histories of the connection. It then compares later answers and every stored page with those of new connections. It found two things that no script had:

- After `SQLITE_NOMEM` in a write, SQLite kept a transaction in which an FTS5 table could no longer work. A write that is not plain now loses its transaction after any fault, as SQLite's manual allows.
- The server's own queries, as in `ALTER COLUMN`, panicked when SQLite could not allocate a text.
