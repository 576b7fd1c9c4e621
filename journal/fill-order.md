# The order of the fill

## Problem

The fill advanced through the file and gave every tenant an equal share. A byte of an unused table of an idle tenant was as urgent as one of a busy index.

## Design

- A layer stores each tree contiguously, so a region of 1 MiB is worth its trees' recent reads for each stored byte. The owner's use counts give those reads, and survive a failover. Up to 2,048 used pages correct the regions within a tree.
- Worth is rounded to powers of two, and each class advances through the file. A tenant without reads has one class, and so keeps the [early writeback](restore-speed.md) of finished regions.
- The order is computed again after 1, 2, 4 and up to 16 s. Only twice the background window is requested ahead: 128 queued reads had fixed the order of most of a small tenant.
- Across tenants, the rank is the logarithm to base 4 of the reads a second for each byte. The store's fair queue serves higher ranks first. A semaphore by rank in the volume was rejected, by reading: a tenant on a slow path would hold its permits, whereas that tenant's window lets the next rank use the link.

## Results

`pagefill-bench fill-order --steps 0,15,30`: one server, no standby, templates without sketches, and 200 new Zipf draws of the mix at each step. Cells are missed pages for each request, from one run each.

| Schema, 200 MB | Empty | 15% local: `ba42c1b`; new | 30% local |
|---|---|---|---|
| `tracker` | 9.8 | 4.9; 2.9 | 2.4; 1.1 |
| `shop` | 24.9 | 10.1; 5.5 | 7.1; 2.9 |
| `chat` | 16.9 | 7.5; 4.4 | 5.2; 2.5 |
| `mail` | 7.0 | 2.1; 1.9 | 1.3; 0.9 |

The misses of earlier steps load the popular keys, which alone halves the rate in the old order. The order's own gain is 1.7 to 1.8 times at 15%, and 1.1 for `mail`. **Latency hardly changed at 15%** (55 to 71 ms in the mean, against 51 to 71): a request waits a round trip for one missing page as for ten. The gain is in egress.

The ranks are tested in the model of the network only: two tenants on one link got 55 MB/s each without them, and the higher one over 90 with them.

## The disk's speed

A fill of 1 GB at 10 Gbit/s to ext4 took 4.3 to 4.8 s and a restore 3.0 s, on a busy machine where `dd` took 0.8 s with direct I/O and 3.4 s without. **The target is still missed.** In a profile, the fill needs over 1 s before its first large read. Decompression then takes about as much CPU as the writes, and those hold the file's lock: a third of their time is ext4's delayed allocation, and a third is allocating the page cache. Checksums are now computed before the lock is taken, which was not timed by itself. Allocating the file first would remove the first third, but takes disk space that a paused fill or an eviction must give back.
