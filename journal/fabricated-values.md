# Fabricated values

## Problem
[Bug 364](bugs/364-json-column-defeats-run-ahead.md): a sketch has zero or an empty string for most columns, and a placeholder has NULL. Such a value ended a pass of run-ahead at its first missing leaf, by an error or by satisfying a `LIMIT`. Or it failed a filter, and hid the next table of a join. No benchmark schema had a function, a constraint or a filter beyond its index, so none showed it. The schema `crm` now has them.

## Options
| Option | Verdict |
|---|---|
| NULL for omitted values | Most functions accept it, but it fails `NOT NULL` and every filter, and loses the lengths that locate overflow pages. Not built |
| The values of a true row | They are valid, but seldom fit the page, and pass a filter for the wrong rows. Not built |
| Two passes, in which such filters all pass and all fail | Twice the CPU, and the second pass reaches no joined row. Not built |
| Rewriting the SQL | It needs a parser, and misses views and triggers. Not built |
| **Macros in SQLite's code generator, for the connections of run-ahead** | Chosen. They see every filter, wherever its text came from |

## Design
- **Which connections.** The macros of `include/pagefill_run_ahead.h` act only on a connection with their hooks as client data. A live connection has none, and compiles the same programs as before.
- **Errors.** Constraints are removed from the program, and `RAISE` is parsed as its message. A function that fails returns NULL.
- **Which values.** A chunk now lists its kept columns. A zero cannot tell: `is_deleted = 0` is true in a whole chunk as often as `amount` is omitted. NULLs in a sketch are true, so `deleted_at IS NULL` stays exact. A cut string counts as fabricated only as a function's argument.
- **Filters.** A row whose filter has read a fabricated value passes, up to 128 times for each filter. It counts toward a `LIMIT` by half the pass rate of the filter's true rows, or by half before there are any. So `LIMIT 20` reads 43 rows, and each round of a rare match reads about six times as far. In `EXISTS` and `min()`, which end at the first match, the row fails instead.
- **Missing rows.** A placeholder may lack the row of an index entry. SQLite skipped it in a table `WITHOUT ROWID`, so that no `LIMIT` was reached, and otherwise reported corruption. It is now read as NULLs.

## Results
`cargo run --example round_trips` at 200 MB, with 30 requests of each class: mean / maximum round trips, and mean requests. The four other tuned schemas have the same round trips as before, and the same requests within 2%.

| `crm` | Without the hooks | With them |
|---|---|---|
| List | 21.3 / 30; 25 | 1 / 1; 34 |
| Join | 54.4 / 66; 71 | 1.07 / 2; 96 |
| Write | 2 / 2; 4.8 | 1 / 1; 4.6 |

Other statements on the same file, 12 of each, as mean round trips:

| Statement | Without | With |
|---|---|---|
| A left join on a JSON field | 15.5 | 1 |
| `EXISTS` over `json_each`; a join through it | 19; 58 | 1; 2 |
| `DISTINCT` of a JSON field, with a `LIMIT` | 12.3 | 1, in 69 requests against 14 |
| `NOT EXISTS` with a filter | 3.3 | 2.1 |
| `json_set` in an update; a delete by a filtered subquery | 2; 1.9 | 1; 1 |
| A `LIMIT` behind a filter that 11% pass | 1 | **1.8**, in 71 requests against 91 |
| A join after `ORDER BY` an omitted column; a subquery in a `CASE` on one | 1.9; 2 | The same |

## The held-out join
`ledger` has pages of 16 KiB, and its sketches exceed a standby's budget. A tree was kept in all layers or in none, and those of the change files pushed out its main table. A tree's later sketches now rank at an eighth of its first ones, because a stale sketch still has most keys.

| `ledger`, with no history | Before: round trips; kB | After |
|---|---|---|
| List | 1; 1,927 | 1; 167 |
| Join | 2; 823 | 2.07; 461 |
| Write | 1.7; 53 | 1.03; 48 |

With a history of 50 requests both choices were alike: a join took 1.95 round trips and 460 to 470 kB. One of its tables still has no sketch. So its dependency depth is two, and not the five of the rack loss. That figure is the longest chain of reads, which also grows while reads wait for the store. A join needs 45 pages of 10 kB, and a lost tenant's share of the egress is 0.7 MB/s. Fewer bytes would need reads of parts of a page.

## A page of ORM statements
[Its median seemed to rise](cost-of-fixes.md) from 316 to 478 ms, in 14 and 18 samples. With a page as every first request, on a busy machine, `0059abb1` took 299 and 314 ms and `d613e2b9` 300 and 254, in 43 to 51 samples each. Both took 3.6 to 4.2 round trips. So there was no regression: a page takes about 2.2 where its tenant has sent one before, and up to 13 where it has not, and a small sample's median falls on either side.

| Change | Before; after |
|---|---|
| A short list that contains the page's own row looked like a loop, so that row's successors ran for all of its rows. A value that one row explains now supports no such rule | A page of `crm`: 150; 78 store requests. Other schemas are unchanged |
| A predicted statement without successors had one more pass, which found nothing | 6,944; 6,235 predicted passes in `standby_cache` |

That example took its injected latency for congestion, and queued reads, as `round_trips` once did. It showed up to 17 round trips for a page that needs 3.

## What failed
- **One counter for all limits of a statement.** A scalar subquery in the result used up the weights of the outer `LIMIT`, and half of `crm`'s lists took two rounds.
- **Changing every statement of the connection.** The call after a filter made FTS4's own `UPDATE` open a statement journal, which ran that statement again from within itself. Only the client's statements and their triggers are changed now. This, a read before the program's start, and an endless loop after the removed second check of a `REPLACE` were found by a throwaway fuzzer: random statements on SQLite alone, with random hooks, under AddressSanitizer and with `SQLITE_DEBUG`. Repeat that after an upgrade of SQLite. Only the loop has a test in the product.
- **Less CPU for a pass** was not built. In a profile of a join's pass, decoding sketches is 29%, a third of that in Zstandard, reading their blocks 10%, and completing cut strings 14%. But a pass takes about 1 ms for a list and 2 to 6 for a join, of 12 ms that such a failover costs in all.

## Limits
- A sketch of `0059abb1` does not list its kept columns, so until the next snapshot its filters use the fabricated values. Errors are ignored on it too.
- A branch outside a filter, as in `CASE` or a trigger's `WHEN`, follows the fabricated value, and so does `RAISE(IGNORE)`. A value that has passed through a sorter or a subquery counts as true.
- A write to an index on an expression over a long string takes two rounds.
