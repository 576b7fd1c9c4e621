# Order of pages in a layer

## Problem

SQLite allocates pages as it needs them, so in an aged file the leaves of one B-tree lie between those of all the others. A ranged GET returns neighbors in the object, and costs 55 ms on average. The order of pages in a layer therefore decides how many requests a range of keys needs.

## Options

| Option | Commit | Description |
|---|---|---|
| Page-number order | `f36eefb` | No walk of the B-trees at import or compaction |
| B-tree order | `f994085`, which reverts it | The leaves of each subtree are stored together, in key order |

`f36eefb` only raises `MAX_UNORDERED_PAGE_COUNT`, which clears the layout's subtree roots. That also removes the grouping of the lowest interior pages, and the read path is unchanged and was tuned for B-tree order. The comparison shows what the layout gives this system. A reader designed for page-number order could do better than these figures.

One mistake: the same constant also selects serial compression, which would have distorted the import time. For the measurement, its second use in `encoder.rs` was put back to 1024.

## Measurements

The two builds ran alternately, three times each, on 32 cores. Four or five other scenarios ran at the same time, each with its own store. The template is `orders` at 1 GB unless a row says otherwise. Times are in milliseconds.

```sh
pagefill-bench scan --samples 1 --request-timeout 12s --templates 1GB
pagefill-bench cold-open --samples 40 --rate 5 --templates 1GB
pagefill-bench fill --samples 1
```

| | Page-number order | Requests | B-tree order | Requests |
|---|---|---|---|---|
| Forward scan, 50,000 pages | timeout at 12 s, about 30% fetched | 851 to 957 | 765, 810, 831 | 92 to 93 |
| The same, `without-rowid:500MB` | timeout at 12 s | 7,738 to 7,932 | 1,127, 1,059, 1,157 | 100 to 102 |
| Range of a covering index | 3,265, 3,229, 3,024 | 2,085 | 204, 281, 242 | 10 to 12 |
| Index range with table lookups | 1,380, 1,290, 1,324 | 3,399 to 3,430 | 1,385, 2,781, 1,395 | 2,811 to 2,867 |
| Range with `LIMIT 10` | 55, 55, 38 | 2 to 4 | 57, 68, 59 | 4 to 5 |
| Cold open and rowid read, median | 243, 242, 250 | | 143, 152, 141 | |
| Cold open and indexed read, median | 461, 469, 471 | 535 to 540 | 181, 186, 193 | 70 to 78 |
| Fill | 8,394, 8,107, 7,559 | 2,104 to 2,173 | 5,870, 6,321, 5,929 | 1,365 to 1,390 |
| Restore | 5,185, 5,210, 5,222 | | 5,042, 4,999, 5,094 | |
| Import, one run | 3,500 | | 3,900 | |
| Import of `without-rowid:500MB`, one run | 730 | | 1,100 | |
| Stored MB, with restore points | 671 | | 649 | |

The imports ran beside nine other preparations on a store without latency, so they give only the order of magnitude.

## What we learned

- Page-number order fails even on dense rowids, where the table's pages do ascend through the file.
- The layout was meant for scans, but it also makes a cold indexed read 2.5 times faster with a seventh of the requests, and the fill a quarter shorter. The likely cause is that interior pages arrive in a few large reads; we did not isolate that.
- It gains nothing for table lookups from an index, which are random in either order. There it fetches more: 9.5 times the range's stored bytes against 7.3. Its worst run also took twice as long.
- It costs a walk of the B-trees when a large layer is written: about 0.4 s in each of these imports.

## Decision

B-tree order. The walk is paid in the background, while the requests it saves are on the path of a waiting client. Layers of at most 1,024 pages stay in page-number order.

Later, small layers were ordered too where the walk is cheap; see [cold-open.md](cold-open.md).

# Dividing subtrees

## Problem

A cold descent reads one lowest interior page with all its leaves, and the trailer holds every page above. That suits 4 KiB pages with short keys, where a subtree is 250 to 900 kB. Other schemas fail at either end:

| Schema | Stored subtree | Consequence |
|---|---|---|
| 32 KiB pages | About 25 MB | Too large to read, so each level takes an index block and then the page |
| Rows of 2 to 40 kB | About 4 MB with overflow pages | The leaves are read, and then an index block and the chain |
| Wide `WITHOUT ROWID` rows | About 50 kB | Upper pages hold whole rows and fill the trailer. Their keys have overflow pages, which every comparison reads, and those were stored elsewhere |

If a part of `D` bytes costs `c` bytes of trailer, an open of a layer of `S` bytes reads `S × c / D` and about two parts. The best `D` is the square root of `S × c / 2`: 110 kB for a 2 GB tenant and 440 kB for 30 GB. The difficulty is that only SQLite knows the key that it seeks.

## Options

| Option | Verdict |
|---|---|
| Put all interior pages and the index in the trailer | Works for large pages up to about 1 GB. An estimated 15 MB at 30 GB |
| A directory of leaves beside each interior page | Two round trips for each tree, so five for an indexed read |
| Interpolate the key between the parent's bounds | No stored bytes, but only for integer keys with an even distribution |
| Redefine a subtree as a part | The smallest format, but leaves and overflow pages would alternate every few frames, and a scan of leaves would take many times the requests |
| **Outlines** | Chosen. Only this one was built |

An outline is a real interior page with one cell for each part. Run-ahead gives it to SQLite in place of the missing page, and SQLite's own comparison, with its collations and descending columns, picks the child. That child names the part. The same recursion joins small subtrees and splits large ones, and an outline's children may have outlines. The true pages on the path are requested in the same round.

- Keys are cut 5 bytes after the first that distinguishes them from their neighbours. Later columns become NULL and are not dropped, because SQLite reports a record with fewer columns than the key as corrupt.
- A change file cannot choose its own cuts, as the reader has only a page number and no key to compare. The compactor passes it the anchors of the layers below.
- Parts are computed after encoding, from the frames' real offsets. Subtrees keep their meaning, so scans did not change.
- An upper level stays in the trailer as real pages while it is small for its fan-out. Each outlined level adds a request to the round, and the slowest of more requests is slower.

The index also locates each page's overflow chains, where at least 2% of the pages have any. That doubles the index of such a layer, and makes a standby's miss on a long row one round trip.

## Measurements

| Snapshot | Stored MB | Trailer, kB | Subtrees | Parts | Outlines |
|---|---|---|---|---|---|
| `orders:200MB` | 104 | 46 | 134 | 951 | 112 |
| `orders:2GB` | 1,037 | 220, from 42 | 1,348 | 9,729 | 1,147 |
| `orders:30GB` | 15,783 | 463, unchanged | 22,288 | 0 | 0 |
| `large-pages:500MB` | 255 | 202 | 10 | 2,033 | 3 |
| `overflow:200MB` | 101 | 49 | 23 | 1,848 | 17 |
| `wide-rows:500MB` | 181 | 116 | 3,380 | 968 | 173 |

Latencies are in [cold-open.md](cold-open.md). `cargo test -p pagefill-sqlite --test cold_open -- --nocapture` prints the round trips, requests and bytes of four designs.

One mistake: `verify` read only the index blocks that its own lookups needed, so it missed damage in the new half. The existing corruption test caught that.
