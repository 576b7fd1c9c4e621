# Adapters for Knex, MikroORM, SQLAlchemy and Django

The third-party drivers under these ORMs lost writes in ways that no server can see, and are now [refused](refused-drivers.md). Each ORM needed a replacement that behaves as on a file, or fails clearly. Figures are from a shared 32-core machine at a load of 50 to 190.

## Knex and MikroORM

| Option | For | Against |
|---|---|---|
| One Hrana stream for each pooled connection, as `@libsql/knex-libsql` has | Pragmas and temporary objects work | Every failure leaves state to repair (bugs 249, 267) |
| The same on `fetch`, without a library | Extended codes, `get_autocommit` | A second protocol implementation. It was drafted, never run, and dropped |
| `@libsql/client`: `execute()` outside a transaction, `transaction()` inside | No stream outlives its transaction, so nothing needs recovery | The gaps below |

The third was chosen. Its custom `fetch` closes three gaps: it adds a timeout, reads `extended_code`, which the library's decoder drops, and puts the connection's pragmas before a stream's first request. That costs no round trip; `executeMultiple("ROLLBACK; PRAGMA ...; BEGIN")` would cost two. The dialect does not name itself to the server, because it needs the guards for a lone `SAVEPOINT` or `last_insert_rowid()`. A read of 10,000 rows took 90 to 103 ms, against 81 to 100 ms with the library alone.

Knex itself had four defects that matter only when requests can fail:

- `await transaction.commit()` resolves after a failed `COMMIT`. Only `executionPromise` rejects.
- It returns the connection to the pool without a `ROLLBACK` after that.
- After a failed `SAVEPOINT` it still hands out the transaction, whose queries throw an error without a code. The transfer test found this through MikroORM.
- It throws a `TypeError` while it formats the error of a query with a bigint, which hides `OUTCOME_UNKNOWN`.

Wrong guesses:

- npm accepts `#main::path:clients/knex` in a git URL, but version 11.19 then fails to find `package.json`. So the manifest is in the repository's root. The source is JavaScript with checked types, so a git install runs no build.
- The server refuses a pragma that only other pragmas follow, so `PRAGMA journal_mode` failed once foreign keys were off. A `SELECT 1` now ends the prefix.
- Any JSON error with a `code` counted as the server's. A model-run test had a gateway answer 504 with `TIMEOUT` after it forwarded a write, which was then reported as not applied. Only the server's own pairs of status and code count now.
- The pattern for quoted text took 41 s on 200,000 unclosed brackets.

## SQLAlchemy

SQLite does not order the `RETURNING` rows of one `INSERT`, so SQLAlchemy inserts rows with generated keys one request at a time.

| 2,000 rows, with the commit | Core | ORM |
|---|---|---|
| Python `libsql` (an earlier measurement) | 18.5 s | |
| The new driver with SQLAlchemy's default | 3.4 s | 3.1 s |
| `executemany(returning=True)`, medians of three runs | 0.12 to 0.15 s | 0.22 to 0.28 s |
| A local file | 0.02 to 0.03 s | 0.12 to 0.13 s |

Those runs had a load of 70, and their slowest ORM insert took 0.43 s. At a load of about 115 the final code had ORM medians of 0.27 to 0.36 s. On a quiet machine, with a release build, Core took 0.10 s and the ORM 0.19 s, and the slowest of nine runs 0.25 s (`tests/clients/measure_inserts.py`, 32 cores, the stand-in store's default latency). One row takes 0.06 to 0.07 s, which is the store's PUT. A multi-row `INSERT` sorted by its keys was rejected by reading: after the key 2^63 - 1 SQLite generates random ones, and objects would silently get each other's keys. The first version used `executemany` for every insert. Where a file runs one statement, a failed one then kept its earlier rows, so it now replaces only the plan with one statement for each row.

Transactions begin as in `sqlite3`, at the first change of rows. Beginning at the first statement would fail every session that reads and then waits 5 s, and would silently roll back DDL that a file keeps. Two exceptions begin one: a savepoint, whose `RELEASE` would otherwise commit, and `with_for_update()`, which SQLite's dialect ignores. SQLAlchemy skips the pool's rollback after a failed `commit()`, so the dialect rolls back.

The first `set_isolation_level` changed only `isolation_level`, which `autocommit=False` overrides. A model-run test found that an `AUTOCOMMIT` insert was then acknowledged and rolled back. It now sets both, and restores both.

Of SQLAlchemy 2.1.11's suite, 1,321 tests pass on a file. Fifteen of them differ on a tenant, in both dialects: 8 need `REGEXP`, 3 a second isolation level, and 4 have an invalid foreign key that a file does not check. Alembic's 55 do not differ. Enabling every optional feature gave 155 failures on the file itself, so the features are listed.

## Django

The backend's 359 lines of protocol code became a subclass of the driver's connection. It keeps one rule that `sqlite3` lacks: after `RAISE(ROLLBACK)`, the rest of an `atomic()` fails instead of autocommitting.

`manage.py test` could use a second tenant of the application's cluster. That needs an admin token, can name the wrong tenant, and meets the 5 s idle timeout in every `TestCase`. It starts `pagefill dev` with an empty environment instead; a project with one test runs in 2.7 s.

About 7,000 tests of Django 5.2.20's own suite were run once through that runner. They showed that captured queries had another format than on a file, which is fixed. The other failures are the documented missing functions and time zones, and assertions on SQL text or on the file backend's internals.

## The transfer test

`tests/clients/test_transfers.py` runs six programs on one tenant, and destroys its owner 18 times at each durability level. Its first version killed at a random time near a `COMMIT`, and produced no `OUTCOME_UNKNOWN` in 24 kills, because another server forwarded the commit again. Each program's `COMMIT` now goes to the owner directly, which dies during it or before its response is delivered. One run at each level had 1,043 transactions, 24 unknown outcomes and no violation. It fails if the Knex dialect omits its `ROLLBACK`, or reports an unknown outcome as `UNAVAILABLE`.
