# Comparison with Litestream's VFS

## Problem

Litestream's VFS is the closest peer: it also serves SQLite pages from a bucket on demand. Its published figures assume a faster store than ours, and give no time to open. A comparison needs the same files and the same store.

## Method

- Litestream 0.5.17 and its VFS extension, with default settings.
- `pagefill store` at its defaults (30 to 80 ms to the first byte, 100 MB/s a stream), with a link of 125 MB/s.
- The `orders` templates of `pagefill-bench`, replicated with `litestream replicate -once -force-snapshot`. That leaves one snapshot and no history of changes, which favors Litestream: our tenants also have 3,000 transactions in change files and a log tail.
- Each sample is a new process that opens the database and runs one query on a random key. The clock excludes the start of the process and the loading of the extension. Every answer was compared with the source file, and none was wrong.
- The machine was busy (load 15 to 59 on 32 cores). That inflates the CPU part of the open and of the restore by an unknown amount. The queries depend on round trips alone.

## Litestream

Median / maximum of 11 samples, in milliseconds.

| | 200 MB | 1 GB | 4 GB | Store requests |
|---|---|---|---|---|
| Open alone (rowid samples) | 969 / 1,161 | 1,400 / 1,570 | 2,980 / 3,263 | |
| Open and rowid read | 1,153 / 1,301 | 1,595 / 1,780 | 3,304 / 3,555 | 19 to 22 |
| Open and indexed read | 1,311 / 1,473 | 1,648 / 1,769 | 3,339 / 3,570 | 22 to 26 |
| Open and 20-row list | 3,595 / 3,728 | 3,908 / 4,009 | 5,536 / 5,926 | 64 to 71 |
| Open and 20 x 3 join | 7,687 / 8,169 | 8,650 / 8,993 | 10,492 / 11,109 | 145 to 165 |
| Scan of about 190 pages, without the open | 11,385 / 11,955 | 11,408 / 11,927 | 11,251 / 11,835 | about 200 GETs |
| MB fetched for an open and a rowid read | 0.5 | 2.5 | 9.8 | |
| `litestream restore`, one run | 5,700 | 18,800 | 66,200 | |

The bytes of an open grow with the database, at about 10 bytes a page. After the open, the time is the number of GETs multiplied by the mean latency of 55 ms: pages arrive one at a time.

## Side by side

Medians at 1 GB. pagefill is `f994085`, on a quieter machine.

| | Litestream | pagefill | Command |
|---|---|---|---|
| Open and rowid read | 1,595 ms | 141 to 152 ms | `cold-open --samples 40 --rate 5` |
| Open and indexed read | 1,648 ms | 181 to 193 ms | the same |
| Its store requests and bytes | 22, 2.5 MB | 70 to 78, 7.0 MB | the same |
| Scan | 17 pages/s | 60,000 to 65,000 pages/s | `scan`, 50,000 pages, link of 1,250 MB/s |
| Restore | 54 MB/s of file | about 200 MB/s of file | `fill` |

pagefill pays for its latency with three times the requests and bytes on a cold open. Those include duplicate requests and the fill until the answer. Litestream's scan uses a tiny part of its link, so the faster link would not help it.

The list and the join have no exact counterpart, because we time them only after a failover, where a standby already holds interior pages. There they take a median of 178 and 271 ms from the fault (`3889832`). Litestream takes 2,564 and 7,316 ms after its open. With `--disable=run-ahead`, pagefill takes 1,114 and 3,353 ms (`e52382e`), so run-ahead accounts for a factor of 6 to 12 by itself.

## Not measured

- Litestream with a history of changes, or with its optional background hydration.
- turbolite, Graft and celld.
