# Detecting scans from real misses

## Problem

Only run-ahead started a [scan](scan-read-ahead.md), so whatever ended its passes early made a statement wait for each page (bugs [363](bugs/363-scan-fetches-page-by-page.md) and 365). A scan through an index on random keys took a request for each page even when it was predicted: 18,000 requests and 11 s.

## Design

Two detectors use only the misses of the live connection.

**Runs.** A miss finds its parent among the last 32 interior pages that the connection has read. Misses with no absent sibling between them form a run. The third reads 128 KiB of siblings, which ends most lists, and the fourth starts a scan.

**Downloads.** Every other pattern is a rent-or-buy problem. A request earns 32 MiB for each wait, which is about what a link of 10 Gbit/s carries in a round trip, and as much for 384 predicted pages. Its misses are located in the layers, and the bytes within four median gaps of each are downloaded once it has earned their size. That needs no knowledge of trees, so it covers overflow chains, freelists and pointer maps, and skips the tables between two that a join uses. 500 random misses earn 4.7 GB, so a table of 30 GB is not downloaded for them.

The download runs beside the request and ends with it. Misses are fetched singly meanwhile, and run-ahead resumes if it copies less than 8 MiB for each wait.

## Options that were not built

- **The store's prefetch window as the rate.** After a failover it starts at 256 kB whatever the link carries, which is when scans meet missing pages.
- **Downloads alone.** A range would stall at each doubling, and fetch twice its bytes. A scan fetches 1.3 times.
- **A predictor that learns lookups from the live connection's index leaves.** It would serve only statements that run-ahead cannot, on tables of several GB.

## When a predicted scan becomes a download

1,000 requests leave room for one round of 256 pages, one of 384, and 300 reads of the table. The round of 384 is a probe: a list whose join no placeholder satisfies looks endless to run-ahead, so only a request that really needs those pages goes further. `pagefill-bench scan --kinds index-driven` on `1GB`, at a load average of 35 to 90, in ms and MB:

| After the probe | 2,000 pages | 5,000 | 50,000 |
|---|---|---|---|
| No download (`d613e2b9`) | 670 to 900; 8 | 1,690; 21 | Not run |
| A pass for 16,384 pages decides | Not run | Not run | 4,400 to 5,800 |
| Download at once | 760 to 2,590; 8 to 565 | 2,600 to 2,900; 390 to 490 | 3,100 to 3,300 |
| Download at once, and stop if a pass beside it ends | 720; 26 | 1,220 to 1,380; 240 | 1,600 to 2,200 |

The last was dropped although it looks best. On `change-feed:1GB` that pass took 1.3 to 3.7 s, against 0.2 to 0.4 s before the download, which is where it runs now.

Two mistakes were found on the way. The download of a small change file replaced a round whose pages were mostly in the snapshot, so a round is dropped only if the regions hold most of it. And a pass after the download repeated the whole request for one page, so the next 8 misses are fetched singly.

## Results

`pagefill-bench scan` on a quiet machine at 10 Gbit/s, on tmpfs, with 50,000 missing pages. Ranges of three runs.

| Template and kind | ms | Requests | MB |
|---|---|---|---|
| `1GB`, `forward` and `backward` | 677 to 915 | 109 to 118 | 134 to 137 |
| `1GB`, `first-match` | 850 to 922 | 114 to 141 | 118 to 135 |
| `1GB`, `index-driven` | 2,077 to 2,807 | 874 to 958 | 387 to 564 |
| `1GB`, `index-first-match` | 2,149 to 2,420 | **1,122 to 1,190** | 392 to 566 |
| `change-feed:1GB`, `forward` and `backward`, which had taken 11 s and over 30 | 2,177 to 2,732 | 871 to 981 | 419 to 514 |
| `change-feed:1GB`, `index-first-match` | 2,457 to 2,517 | **1,035 to 1,149** | 429 to 523 |
| `8GB`, `first-match` | 828 to 920 | 145 to 180 | 131 to 135 |
| `8GB`, both kinds through the index | 17,058 to 19,178 | About 48,600 | 214 |
| `8GB`, `index-first-match` of 500 pages | 469 to 495 | 515 | 1.1 |

The bold figures miss the target of 1,000, as a `LIMIT` takes several small rounds before the probe. At 8 GB the parallel reads take 12.3 to 12.8 s, and the passes between them most of the rest.

A single server with a tenant of 300 MB ran writes, point reads and scans during its fill, with a merge or a snapshot every few seconds and a retention of 1 s. In 8 fills no request failed, and all answers agreed with a model.

## Limits

- A statement that run-ahead cannot predict still waits for each scattered page until it has earned its table: about 30 waits for 1 GB stored, and 130 more for each further GB. That is so for keys from a temporary table or an uncommitted row, for lookups after 400,000 page reads, and for a walk in which each row names the next.
- A download is limited by the one thread that writes the file.
