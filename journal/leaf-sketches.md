# Leaf sketches

## Problem
A first request has time for two store round trips, and a write for one before its PUT. In the main benchmark a join took 3.3, a write 2.8 and a list 1.6, and the store's egress was saturated.

`cargo run --example round_trips` counts these for one request on a new standby with no hot pages, in one process, on aged tenants. It showed that [lookup hints](lookup-hints.md) failed in three ways. They covered one hop, so a join's later hops stayed serial. They guessed from the statement's text which keys and how many rows it would read, so half of the lists took two rounds. And only snapshots had them.

## Options
| Option | Verdict |
|---|---|
| More hints: from each row to the leaves of its foreign keys | 2 to 3 bytes an edge. But it must work out from the query plan which edges a statement follows, in which direction and how far, which is where hints already failed. Not built |
| Hints for each recorded statement shape | An imported tenant has none, and they could change only with a snapshot. Not built |
| Whole index leaves on the standby | Over 5%, and they do not help with a foreign key in a row. Not built |
| **A lossy copy of each leaf as its placeholder** (`fdac0cd`) | Chosen. SQLite itself runs the statement on the copies, so limits, joins, recursion, triggers and page splits need no code. The encoder reads each leaf once, and looks nothing up in another tree |

Hints were removed in the same commit; `ba42c1b` has them.

## Result
Mean / maximum round trips, and mean kB, at 200 MB with four change files and a tail: 60 requests of each class on `ba42c1b`, whose standby has 2%, and 100 with sketches. A write's PUT is not counted.

| | Read | List | Join | Write | Search |
|---|---|---|---|---|---|
| `tracker`, hints | 1.03 / 2; 4 | 1.8 / 2; 52 | 2.6 / 3; 100 | 1.6 / 2; 15 | 2.05 / 3; 66 |
| Sketches | 1 / 1; 4 | 1 / 1; 38 | 1 / 1; 77 | 1 / 1; 8 | 2.03 / 3; 45 |
| `shop`, hints | 1 / 1; 4 | 1.5 / 2; 44 | 3.5 / 5; 234 | 1.8 / 2; 24 | |
| Sketches | 1 / 1; 4 | 1 / 1; 35 | 1 / 1; 194 | 1.01 / 2; 15 | |
| `chat`, hints | 1 / 1; 4 | 1.6 / 2; 43 | 3.7 / 5; 227 | 1.9 / 2; 17 | |
| Sketches | 1 / 1; 4 | 1 / 1; 37 | 1 / 1; 123 | 1 / 1; 12 | |
| `mail`, hints | 1 / 1; 15 | 1.5 / 2; 265 | 2.3 / 3; 312 | 1.2 / 2; 58 | 2 / 2; 300 |
| Sketches | 1 / 1; 12 | 1 / 1; 73 | 1 / 1; 124 | 1 / 1; 20 | 2 / 2; 98 |

At 1 GB the round trips are the same. The standby then holds 1.2 to 3.6% of the tenant, with its page index and interior pages. What is left of the bytes is the pages that SQLite reads: `shop`'s join needs about 100.

## Details that it needed
- **Cut keys.** By calculation, whole UUIDs would have made the sketches 3.4% of `shop` and 6.4% of `chat`. A key is cut to a prefix that depends only on its length, so it is cut alike in a parent, a child and their indexes, without knowing the foreign keys. A cut key does not equal the whole one in an argument or a true page. Run-ahead therefore completes it from those, and repeats the pass if it meets the whole one too late. Replacing the `BINARY` collation was no option, as SQLite compares index keys without calling it.
- **Columns with few values** are kept, so that `state = ?` and optimistic locking take the right branch.
- **Overflow chains.** A sketch keeps an overflowing row's lengths, so the pass shows whether the statement reads the chain. That is most of `mail`'s bytes. Where a key lies behind a long column, the sketch has the key, and all chains of the leaf are fetched.
- **Siblings.** An index leaf's sketch is as full as the leaf, so a write fetches siblings only if it will balance them.
- **All trees are stored, and the standby chooses.** The bucket gets up to 6% of the pages' size, against 1 to 2% for hints. A standby takes the trees that its tenant reads most for their bytes.
- **No new summary version.** The sketches use the section of the hints, with a marker that `0fdca77` reads as an empty block. Its standby downloads the whole section and counts it against its 2%, so it keeps fewer interior pages until it is upgraded.

## Other schemas
Four were written after the design worked: wide `WITHOUT ROWID` rows with 4 and 32 KiB pages, a graph of tiny rows, and a wiki with natural word frequencies. They found the faults below, so they are no longer untuned. The forum of the test `run_ahead::sketches` took one round at first sight, apart from keys in overflow pages.

| Fault | Change | Before; after |
|---|---|---|
| A standby cannot hold the interior pages of wide rows | The lowest ones get sketches | A join: 2.75; 1.05 round trips. A list: 126; 68 kB |
| The pass did not split such a page | It keeps its columns' lengths | An insert: 1.6; 1 |
| `ORDER BY rank` ended the pass at each row of `%_docsize`, whose placeholder had NULLs or lacked the rowid | Placeholders copy a row of the table's last leaf, and fill the page in a read | 79; 3.3 round trips. Part of that is a fix of the harness, below |
| A term's list that continued on a placeholder ran through the whole segment. That was the search of 52 MB | After a number of pages that grows with the true ones, the placeholder ends the list. Matches are not followed while a segment is missing | `tracker`'s worst search: 309; 62 kB |
| That placeholder's term had no positions, so a prefix search skipped it | It has one, and differs in each leaf | 8,379; 206 kB |
| 1,000 scattered rows were read with all gaps of up to 64 KiB | The gaps add up to the rows' own size at most | 18.8; 5.8 MB, in 326; 668 requests |
| A statement with a `LIMIT` looked like a scan | Its run of misses is 32 leaves, plus 3 for each true one | A list from the bucket alone: 14 to 18; 3 to 3.6 MB |

## In a cluster
In a small `rack-loss` with run-ahead's trace, sketches covered every missed leaf in 92% of 13,027 passes that had any. The machine was overloaded, so its latencies say little.

The trace showed two passes for one request, 17 to 37 ms apart. A standby starts a prefetch beside its call to the witness, and drops it when that is answered, which is often during the first pass. Its result is now fetched all the same. That gain was not timed.

## Wrong guesses
- A range took 114 round trips, and I blamed the placeholders. Much of it was the harness: the store client had learned a latency of zero while it loaded the standby, and took 80 ms for congestion.
- The first rule for `LIMIT` counted a missing subtree as 24 leaves. Lists from the bucket alone then took up to 8 round trips.
- A column that usually overflows had few sampled values, and was kept as a key. `mail`'s lists rose from 75 to 117 kB.

## Limits
- **Tiny rows.** Where a database is mostly keys, its large trees' sketches do not fit in 5%. In the graph a list takes 2 round trips, an update 2 and a join 3. Leaving out an index's middle columns would halve them; that was not built.
- **Full-text lists are not sketched,** as they are the index. A search's floor is 2: segments, then rows. A list that continues on another page adds one, `ORDER BY rank` one more, and a very common word takes 5 or 6.
- **A condition on another column** sees zero or an empty string. [Run-ahead now allows for that](fabricated-values.md).
- A snapshot of `0fdca77` has no sketches, so an indexed read takes two round trips until the next one.
- Nothing above 1 GB was measured. A snapshot reads each sketched leaf a second time.
