# Answering an open transaction before its predecessor is durable

## Problem

An interactive transaction holds the write lock across its requests, and each response waited for the commits whose pages it
had read (`read-set-gating.md`). Rows share pages, and every insert reads the right edge of its table. So 16 clients on different
rows committed one transaction for each PUT: 16 a second, against a target of 150.

## Options

| Option | Outcome |
|---|---|
| Answer at once, and fail the transaction if a predecessor is lost | Rejected: the client sees a commit that can be lost. It is the planted bug below |
| Track rows, not pages | Rejected by reading. The VFS sees no cell, and absent rows, constraints and triggers would each need a rule |
| Run on the durable state without the lock, and repeat everything at `COMMIT` | Rejected. `BEGIN IMMEDIATE` and a blind `UPDATE` could then fail with a conflict |
| **Repeat the transaction on the durable state, and compare** (`58bcf9a9`) | Chosen |

A response that would wait is given to a **verifier**, a pooled connection on a snapshot at the durable txid that cannot commit.
It runs the transaction's logged statements, and compares rows, row counts, rowids, errors and the counters in the baton.
`RETURNING`, `changes()`, constraints and triggers therefore need no rule of their own. The holder of the write lock keeps its
verifier, so each statement runs twice at most. A difference, a missing page or a limit means the old wait.

The request that ends the transaction depends on all of its pages, as before. So only transactions that fail are affected by any
of this, and what they saw is a durable state with every write that was acknowledged before they began. The client core's replay
is unchanged: after a lost predecessor a generated rowid may differ, and the transaction then fails with `STREAM_EXPIRED`.

## Generated rowids

| Option | Outcome |
|---|---|
| Ignore a difference in `last_insert_rowid` and in equal result values | Rejected. `RETURNING (SELECT count(*) ...)` often equals the rowid, and the next statement's `WHERE id = ?` finds no row |
| **Make the verifier choose the same rowids** | Chosen. Nothing is ignored |

The verifier adds a `_rowid_` column to an `INSERT` with a column list and `VALUES`. SQLite uses the last of two columns that
name the rowid. The new one is first, so a rowid that the statement computes is never replaced. It is last only in a single row
without a subquery, where it replaces the `NULL` that Drizzle sends.

The first version took any rowid, which was a dirty read. SQLite reuses the rowids of deleted last rows, so a `REPLACE` with one
deleted the durable row in the verifier too, and both showed it gone. I had seen that case and judged only the statement's own
result. A review found it; neither the simulation nor the fault harness sends such a statement. A rowid must now exceed all durable ones.

## What still waits

- A query outside a transaction, as SQLAlchemy sends by default. It holds no lock. Its answer is final, so it would have to be the
  same on every state in between: a follower may already have revealed one of them.
- A transaction whose result differs on any state in between, for the same reason ([bug 297](bugs/297-transaction-reads-stale-value.md)).
- `INSERT ... SELECT`, an `INSERT` without a column list, and a multi-row one with `NULL` ids, behind another insert into that table.
- Results with `random()` or a time that has moved on; transactions with a pragma, a schema change, over 1 MiB or about 10 ms of
  statements; and connections with temporary objects or a setting other than `foreign_keys`.

## Result

Transactions a second with 16 clients, from `pagefill-bench commit --tenants 1 --duration 3s --templates 50MB`: three runs of one
build without LTO, with verification off and on, on 32 quiet cores. The host was busy in the second run.

| | Off | On | Target |
|---|---|---|---|
| `bucket`, five requests through the client core, `BEGIN` | 17; 17; 16 | 203; 176; 210 | 150 |
| The same with `BEGIN IMMEDIATE` | 16; 15; 16 | 193; 144; 194 | 150 |
| `bucket`, three requests through a random server | 18; 16; 16 | 186; 126; 189 | 150 |
| `replicated`, client core, `BEGIN` | 283; 186; 232 | 379; 325; 331 | 1,500 |
| The same with `BEGIN IMMEDIATE` | 283; 177; 236 | 301; 262; 288 | 1,500 |
| `replicated`, through a random server | 251; 176; 246 | 278; 191; 239 | 1,500 |

`tests/clients/measure_transactions.py` runs real ORMs, with all rows on one page. These are single runs at `bucket` on a machine
at load 100, of a release build before and a development build after: Django 16 and 180, with `IMMEDIATE` 15 and 140; SQLAlchemy
17 and 124, with `autocommit=false` 16 and 185.

**The `replicated` target is missed.** The guess that the predecessor's commit was most of the cycle was wrong. The lock is held for
three or four round trips of 0.7 to 0.9 ms on these virtual machines. The server's log shows about 0.3 ms of each between arrival and
response, with two thread switches. 1,500 a second needs 0.2 ms for each, which is less than an ORM itself takes.

A later trace of 16 clients of the client core, on a busy host, gave 269 a second with `BEGIN` and 169 with `BEGIN IMMEDIATE`. The lock is
then held for 3.7 or 5.9 ms, over three or five requests. SQL with its verification takes 0.24 to 0.4 ms of each request, and the rest is the
round trip and its wakeups. So SQL alone exceeds the 0.67 ms that the target allows, unless transactions run without the lock.

## Checks

The simulation ignored what a failed transaction had read, and now records it. With the comparison replaced by `true`:

| Check | Result |
|---|---|
| `pagefill-sim run --profile transactions --count 200` | 15 schedules fail, with `WrongRows` or `RealTimeOrder`. Four are among the 60 that the tests run |
| The default mix of 200 schedules | None fails, hence the profile |
| `pagefill-faults run`, two clusters with 25 faults each | `UncommittedRead` and `WrongRows` |

Without the bug, the fault harness passed and no history of 3,100 schedules had a violation. Four ended in a lock timeout that no
recent fault explained. Their keyed clients had given up a `BEGIN IMMEDIATE`, whose late copy then held the lock for the idle
timeout, which made more clients give up. That build had no deadlines in timed keys yet.
