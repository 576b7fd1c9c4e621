# Read-ahead for scans

## Problem

A scan of 50,000 missing pages should take 1 s, 200 requests and 1.3 times its stored bytes. A `WITHOUT ROWID` table had taken 1.1 s. On an aged 1 GB template it now took **25 s**, 1,230 requests and 1.65 times the bytes. Since a standby's skeleton is cut to its budget, most of that table's lowest interior pages are absent, and a subtree has only 9 leaves.

Figures are from `pagefill-bench scan` at 10 Gbit/s, two or three samples, on a machine with a load average of 30 to 60.

## Causes

A log of each wait showed a serial miss every 100 subtrees, always in the change file.

1. **Pages outside their subtree.** A merge takes the tree's shape from the owner's local pages. Without a leaf's parent it stores the leaf among the unordered frames, where no subtree's extent covers it.
2. **A wrong height.** The layout followed the first child of each page, and took an absent one for a leaf. The change file's subtrees then began a level too high, and all real leaves of the table were unordered. I found this only because the first fix left a round trip in every window: the stray pages were interior ones, in key order, at the start of the layer.
3. **A window counted in subtrees.** Eight of them were 200 kB, so it needed two more round trips to open. It was also summed anew for each subtree entered, which is quadratic.

## Changes

| Version | Forward, ms | Requests | Bytes |
|---|---|---|---|
| Before | 24,900 | 1,230 | 1.65x |
| After each window, look up the pages that are still absent; count the window in bytes | 1,160 to 1,250 | 148 | 1.24x |
| Measure the height from a sample of each level | 720 to 730 | 126 | 1.24x |

The lookup reads all unordered frames of a layer at once if they are under 8 MiB, so it costs one round trip in a scan and not one in each window. It stays after the second fix, since a merge on an incomplete owner still lacks some parents, and leaves move between parents.

The rowid table was unchanged: 620 to 700 ms in both directions, 107 requests and 1.26x.

A later run, in ms, beside the same query on local pages:

| Tree | Missing | Local | Requests | Bytes |
|---|---|---|---|---|
| Rowid table, forward; backward | 680 to 750; 710 to 850 | 590 to 640 | 102 to 109 | 1.24 to 1.26x |
| `WITHOUT ROWID`, forward; backward | 830 to 870; 880 to 910 | 640 to 760 | 113 to 127 | 1.10 to 1.25x |
| Index of a 30 GB tenant, forward, two runs | 1,700 to 2,120 | 940 to 1,650 | 135 to 142 | 1.19 to 1.23x |
| `LIMIT 10` | 47 to 73 | 2 | 3 to 7 | At most 190 kB |

The index **misses** 1 s, and SQLite alone took about that long or longer for its entries on this machine.

## Measuring

The benchmark had estimated a range's stored size from the whole tenant's compression ratio, which is wrong for an index. It now compresses a sample of the tree itself. The first row above uses the old estimate. It also repeats each query on local pages: that takes 340 to 610 ms for these tables on the loaded machine, so SQLite itself is most of a scan.

## Limits

- The window is 24 MiB, and a scan that ends wastes it: 0.2 of the 0.24 above. A smaller one stalls, as SQLite consumes that much in a round trip. Only knowing the end of the range would remove both, and a shorter scan wastes more: 1.67x for 2,700 index pages.
- `Scan::start` lists a whole level of the tree, and skips what lies below an absent upper page.
