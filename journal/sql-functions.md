# SQL functions that frameworks expect

## Problem
Django registers about 30 Python functions on each SQLite connection, and a server cannot call Python. The backend
rewrote date lookups as plain SQL, and everything else failed: `__regex`, durations, time zones, hashes and statistics.

| Django 5.2.20, 19 apps of its suite, 2,555 tests | Failures and errors |
|---|---|
| `e4f45971` | 158 |
| With `pagefill-functions`, and without the backend's rewrites | 0; one more test, of backreferences, is skipped |

The apps: aggregation, aggregation_regress, annotations, basic, constraints, custom_lookups, dates, datetimes,
db_functions, expressions, expressions_case, expressions_window, indexes, lookup, model_fields, ordering, queries,
timezones and update, with `ENGINE` set to `pagefill_django`.

## Registration
`sqlite3_auto_extension` would reach every connection, but it has no way to the session's interrupt check, and depends
on a call at the start of each program and test. So `Sandbox::install` registers the functions for live, run-ahead and
dump sessions, and an import's checks register them on their own connections.

## REGEXP
| Option | Outcome |
|---|---|
| `regex` | Rejected: one call is linear in the text times the pattern, which is hours at 16 MiB, and cannot be interrupted |
| `fancy-regex` | Rejected: it has look-around and backreferences, and the same problem |
| Stepping the lazy DFA of `regex-automata` | Chosen: it checks for an interrupt after a bounded amount of work. It gives up the literal prefilters |

A Unicode `\b` in text that is not ASCII needs the PikeVM, which is refused above a bound on its work. A compiled
pattern lives in Rust's heap, so an untouched allocation of SQLite's of the same size charges it to the tenant.

Compiling is not interruptible: `(?i)` and 680 times `[\s\S]`, the worst pattern tried within the limit, took 8.4 s.
`regex-syntax` folds a class one code point at a time. A pass over the syntax tree now bounds that number, and refuses
more than 16 times all of Unicode: that pattern is refused in 9 ms. The slowest of 17 hostile patterns within the limits
took 0.2 s on a busy machine. A limit on the number of classes would have refused `(?i)` with many `[a-z]`.

## Vectors
sqlite-vec 0.1.9 was the plan. A server enforces timeouts, heap shares and the inline budget by failing SQLite's
allocations, so those failures are routine. A C program failed each allocation of a one-row `vec0` search in turn:
**10 of 61 crashed the process**, which here serves every tenant. Its KNN loop jumps to a cleanup that closes handles
which are not initialized yet. The three scalar calls that were tried did not crash, but by reading, their error paths
free an uninitialized pointer too. `vec0` also leaves its vector tables writable as ordinary tables, and has no rename.

So the float32 scalar functions are written in Rust, with the same names and blob format. `vec0` is a full scan too,
so what is lost is its chunked layout, and the int8 and bit types.

## Cost
One run over HTTP on 100,000 rows with 384 dimensions (200 MB), with a development build on a busy machine: a plain scan
took 0.21 s, `REGEXP` 0.21 s, an hour in another time zone 0.30 s, `sha256` 0.35 s, and the ten nearest vectors 0.61 s,
or 1.29 s while the tenant was cold. A search of 16 MB under a timeout of 1 s was interrupted after 1.003 s.
