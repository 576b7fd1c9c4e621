# One client core

## Problem

Thirteen losses and wrong answers were inside third-party drivers, where no server can see them (bugs 105, 133, 161, 176, 214, 217, 226, 247, 248, 267, 271 among them). They had three causes: the driver parsed and printed SQL anew, it guessed the transaction state, or it kept using a baton after a failed request.

## Decisions

- **SQL is sent unchanged, and every request ends in `get_autocommit`.** The server's lexer is used only to predict what a lost request may have done.
- **The state is set to "response lost" before the first `await`.** Cancellation, Ctrl-C and a network error are then one case.
- **A failed request loses its transaction until the application rolls back,** even if nothing had been written. Returning to the queued `BEGIN` would let a program that ignores errors commit the rest.
- **A baton with a transaction is valid once,** so a request of a transaction, `COMMIT` included, can be resent safely. A transaction thereby survives its entry server.
- **Pragmas are read back in the same request, not parsed.** A script can fail midway, and SQLite ignores `foreign_keys` in a transaction. An expired stream's counters come from the header `x-pagefill-restart-baton`.
- **hyper's connection API with a small pool,** not reqwest (not measured). Connecting and sending are separate, so a refused connection is never an unknown outcome. A blocking call needs no thread hop. Nothing polls an idle socket, so checkout peeks at it.
- **A pipeline first, and a cursor only after `RESPONSE_TOO_LARGE`.** The server embeds a cursor's JSON in JSON between its layers: a row took 6.5 µs that way, including the discarded first run, against 2.7 µs in a pipeline.
- **DB-API logic is Python, written once as coroutines** that never suspend on a blocking connection. Values and I/O are Rust. Exceptions, adapters and `Row` are `sqlite3`'s own.

## Measurements

`crates/pagefill-client/examples/driver_speed.rs` and `clients/python/tests/measure.py`: release builds, one local server, a store without latency, rows of three columns, medians of five. The machine's load was 60 to 130 on 32 cores, so only ratios mean much. The server predates `78cecb3`.

| | Rust | Python | Python's own CPU |
|---|---|---|---|
| Insert 2,000 rows and commit | 45 ms | 41 ms | 8 ms |
| Insert 200,000 rows and commit | 3.1 s | 2.8 s | 0.52 s |
| Point read | 1.7 ms | 1.5 ms | 0.26 ms |
| Read 200,000 rows | 0.54 s | 0.78 s | 0.48 s |
| Read 1,000,000 rows | 6.5 s | 7.1 s | 2.9 s |

Python's worst gap was iterating over a cursor: 0.25 s for 200,000 rows, and 0.09 s with the checks inlined. Inserts were bound by the server (10 µs a row), about a third of it in serde's buffering of tagged enums, which `78cecb3` removes.

CPython's `sqlite3` tests: 248 of 436 pass on 3.11, 4 skip themselves, and 184 are listed differences, 166 of them unsupported methods.

Nine Python threads wrote through six servers while three owners were killed and wiped in turn: 1,355 and 1,252 acknowledged transactions in two runs, one of them on `0fdca77`, with none lost or partial.

## Wrong guesses

- Lost counters were checked before a request, but the request itself discovers the expiry, and returned zeros.
- A destructor waited for its rollback with the GIL held.
- `executemany` buffers its iterator, so a generator's `commit()` overtook its rows. Such a call now raises. Running the buffered rows first would be closer to `sqlite3`.
- The first test of the idle socket check passed without the check, as the socket closed together with its response.

[client-failover.md](client-failover.md) replaces the rules on repeating requests.

## Open

- `query_many` has no cursor fallback, and each step repeats the column names.
