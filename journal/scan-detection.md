# Detecting scans from real misses

## Problem

Only run-ahead started a [scan](scan-read-ahead.md), so whatever ended its passes early made a statement wait for each page (bugs [363](bugs/363-scan-fetches-page-by-page.md) and 365). A scan through an index on random keys took a request for each page even when it was predicted: 18,000 requests and 11 s.

## Design

Two detectors use only the misses of the live connection.

**Runs.** A miss finds its parent among the last 32 interior pages that the connection has read. Misses with no absent sibling between them form a run. The third reads 128 KiB of siblings, which ends most lists, and the fourth starts a scan.

**Downloads.** Every other pattern is a rent-or-buy problem. A request earns 32 MiB for each wait, which is about what a link of 10 Gbit/s carries in a round trip, and as much for 128 predicted pages. Its misses are located in the layers, and the bytes within four median gaps of each are downloaded once it has earned their size. That needs no knowledge of trees, so it covers overflow chains, freelists and pointer maps, and skips the tables between two that a join uses. 500 random misses earn 4.7 GB, so a table of 30 GB is not downloaded for them.

The download runs beside the request and ends with it. Misses are fetched singly meanwhile, and run-ahead resumes if it copies less than 8 MiB for each wait.

## Options that were not built

- **The store's prefetch window as the rate.** After a failover it starts at 256 kB whatever the link carries, which is when scans meet missing pages.
- **Downloads alone.** A range would stall at each doubling, and fetch twice its bytes. A scan fetches 1.3 times.
- **A download at the second pass that exceeds its budget.** A list with a `LIMIT` and a filter looks endless to run-ahead. So that pass fetches only 384 pages, and the third decides.
