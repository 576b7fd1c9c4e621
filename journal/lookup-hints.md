# Lookup hints

[Leaf sketches](leaf-sketches.md) have replaced them.

## Problem

On a standby, a cold read by index waited twice: for the index leaf, and then for the row. A list did too, a join three or four times, and an update twice before its commit. At 30 to 80 ms a round, the cold tenth of ordinary traffic decided the p99 of a rack loss. The standby meanwhile used 1.2 MB of the 8 MiB that it may have.

## Method

A throwaway harness imported each 200 MB benchmark schema except the held-out one, opened a new standby for every request, and ran it against an in-memory store with a fixed 55 ms. A figure is the mean of 10 or 20 cold keys, as rounds / distinct reads / kB. Hedged copies are not counted. `cargo test -p pagefill-sqlite --test run_ahead` checks the same counts on small schemas, with a store that answers nothing until a whole round has been sent.

## Options

| Option | Verdict |
|---|---|
| No hints (`d29abb9`) | The figures below |
| Keep whole indexes on the standby | One index of `orders` is 1.6 to 3.2 MB, so two of five would fit at 200 MB and none of the large ones at 30 GB. Not built |
| One static function from a unique key to its table leaf | 2 to 3 bytes a row, but it answers for every value, so each of a statement's arguments costs a read, and it cannot serve a list. Building it needs all keys in memory. Not built |
| **For each index leaf, a fingerprint of each key and its table leaves** (`6659255`) | Chosen. 4 bytes for a unique key and about 2.2 for a row of a list, below 65,536 pages; one more above |
| **And for each table leaf, the index leaves of each row** (`ac8add2`) | Chosen, where the budget has room |

Addressing by leaf has three advantages. Run-ahead already knows which leaf is missing, so a 15-bit fingerprint has to tell apart only a few hundred keys. The encoder streams. And probing the leaf's two siblings too covers a key that spans leaves and entries that balancing has moved.

SQLite does not reveal the key that it seeks, so the candidates are the statement's arguments and literals. `EXPLAIN QUERY PLAN` says which indexes the statement searches by equality and then leaves for the table. Without that check, an insert or a `count(*)` would fetch all rows of a customer.

## Each step by itself

With frames of 16 KiB, and the hints switched off and on in one build:

| Schema | Indexed read | List of 20 | Join of 20 x 3 |
|---|---|---|---|
| `orders` | 2 / 2 / 21, then 1 / 2 / 17 | 2 / 21 / 177, then 1 / 21 / 174 | 3 / 61 / 523, then 2 / 61 / 477 |
| `text-keys` | 2 / 2 / 23, then 1 / 2 / 18 | 2 / 21 / 182, then 1 / 21 / 180 | 4 / 60 / 488, then 2 / 60 / 441 |
| `orm` | 2 / 2 / 27, then 1 / 2 / 14 | 2 / 21 / 143, then 1 / 21 / 128 | 3 / 61 / 462, then 2 / 61 / 338 |
| `without-rowid` | 1.9 / 2 / 29, then 1 / 2 / 31 | 2 / 21 / 492, then 1 / 21 / 493 | 3 / 41 / 862, then 2 / 41 / 864 |
| `fts5` | 1.9 either way | 2 either way | 3 either way |

Bytes fall because a hint also says that the index leaf's siblings are not needed.

Row hints, for an update by primary key:

| Schema | Before | After |
|---|---|---|
| `orders` | 2 / 4.2 / 27 | 1.1 / 4.5 / 16 |
| `text-keys` | 2 / 5.7 / 28, and 3 rounds with no hints | 1.1 / 5.4 / 18 |
| `large-pages` | 2 / 3.6 / 191 | 1 / 4.2 / 117 |
| `orm` | 2 / 5.7 / 73 | 1.9 / 5.5 / 59: a trigger's index remains |
| `small-pages`, `without-rowid` | 2 rounds | 2 rounds: no room |

After 1.1% of the rows had changed size in two later layers, reads and lists of `orders` and `text-keys` still took 1.0 rounds. Heavier aging was not measured.

## Costs and limits

- The snapshot grows by about 3%, and a standby of `orders` from 1.2 to 4.6 MB, all of which a new standby downloads.
- Only snapshots have hints. A row that was inserted since takes two rounds, as before.
- The budget is half of what the skeleton leaves. By calculation, a tenant shaped like `orders` has room for row hints up to about 250 MB, and above that for the hints of one or two indexes. No larger tenant was measured.
- A key that SQL computes, other than by changing ASCII case, has no hint. Nor has non-ASCII text in a UTF-16 database.
- An update that changes no indexed column fetches its row's index leaves for nothing.

## What failed

- **A fixed budget of 3 MiB.** With 1 KiB pages the hints displaced the interior pages, and the read got no faster and twice as large. The encoder now knows the standby's budget.
- **Join keys from any recent page.** With 32 KiB pages, six rowids of the outer index leaf lay in the range of each inner leaf: 84 reads in place of 61. Only entries with the statement's own key count now.
- **A hinted leaf whose parent is absent** first fetched the parent's whole subtree, 23 kB. It now reads the two pages, in small frames: a list on `without-rowid` went from 21 reads and 500 kB to 41 and 128.
- **A later pass saw the hinted leaves as new misses** while they were in flight, and read their siblings. A test caught it by chance, as 8 reads in place of 6.
- **Pinning the overflow pages of upper interior keys** took `wide-rows` from 89 to 61 ms for a read, with latencies of 30 to 80. It displaced the interior pages of another table, and the join read 4.2 MB. Not kept, so that schema still takes 1.6 rounds.
