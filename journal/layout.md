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
