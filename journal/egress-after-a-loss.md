# The store's bytes after a rack loss

## Problem

[Miss windows](misses-first.md) had assumed that the lost tenants' misses exceed the egress. The queue stayed at over 100 ms, and their later reads took seconds at p99.

## Method

`rack-loss --tenants 180 --rate 990 --cores-per-rack 3 --store-cores 3 --client-cores 3`, with four schemas of 200 MB: four losses and about 140 first answers a run, so a p99 is nearly a maximum. Builds had no LTO, the machine's load average was 50 to 100, and each cell is one run. A throwaway patch added each request's range and client to the stand-in's trace, which identifies hedges.

## The bytes

kB for each lost tenant in the first 3 s, of 2,100 that the egress carries:

| Object | `e4f45971` | `b1ac2c93` |
|---|---|---|
| Manifests | 520 | Under 20 |
| Boot packs | 160 | 0 |
| Log records | 240 | 30 |
| Layers, with their hedges: misses, predictions and fills | 900 | 1,350 |

**Half was metadata that a live server held in memory,** and misses need only about 200 kB a second. A manifest carries up to 128 KiB of trailers. An owner downloaded its own before each change and again at its next check, and its standby once more. Each of a lost tenant's two new standbys read the boot pack and the tail. Hedges of pages were 2% of the bytes, and wrong predictions about 5%, so neither was changed.

## The owner's copy (`b1ac2c93`)

Every read of a manifest is now conditional on a known version, which may come from the owner. The requests are the same, so the rules about collected slots did not change. Skipping the read would have saved a GET, and needed a new argument for each of those rules.

| Median / p99, in ms | Before | After |
|---|---|---|
| The queue's median: second 0; later | 109; 165 | 0; 7 |
| First answers | 124 / 324 | 120 / 264 |
| Lost tenants' reads after second 0 | 148 / 2,626 | 82 / 388 |
| Other tenants' misses then; 56 / 85 when idle | 155 / 440 | 72 / 112 |

## Fills against misses (`c96a4676`)

The fills took the freed bytes. Their queue of 15 ms counted as contention, which ended immediate hedges, postponed late ones to 500 ms, and shrank the windows of busy tenants. The test `scheduling::recovery` reproduces that in virtual time. Cells are p99 in ms, with the ordinary store and with a long tail; idle misses take 76 and 93.

| Change, each on top of the last | Quiet tenants | A tenant that misses 3 MB/s |
|---|---|---|
| None | 118; 166 | 710; 1,316 |
| The test for a wrong baseline scales with the variance | 116; 163 | 609; 973 |
| Fills start at 32 kB after a failure | 101; 113 | 476; 939 |
| Hedges stop only at twice the baseline | 95; 112 | 335; 664 |
| The fills' ramp ends sooner, and the burst cannot discard a baseline; five seeds | Not recorded; 108 to 112 | Not recorded; 389 to 546 |

The link stays over 90% busy. With a long tail, servers had discarded correct baselines about once in each loss, learned the fills' queue, and then starved the busy tenant for up to 8 s.

| What failed | Result |
|---|---|
| A higher target for miss windows, by 0.05 | The busy tenant gained a fifth to two fifths, but reads timed out in 1 of 16 seeds of a cold overloaded store |
| A first miss window of 256 kB | Other tenants' p99 rose to 583 ms where misses exceed the link |
| Not shrinking a miss window that is mostly empty | No gain |
| The variance of all samples, instead of their differences | A queue inflated it, and a wrong baseline stayed |

With real servers, and with other changes to takeovers, later reads took 81 / 468 ms, and 86 / 677 with the long tail, against 86 / 549 before. So **those runs show no gain from this change** beyond their noise. Other tenants' misses took 67 / 117 ms, which is 1.17 and 1.4 times idle.

## Tenants with no standby cache

With `--standby-cache-percent 0` for all tenants, two losses a run. Behind a queue after a failure, a miss now uses the page index instead of reading a subtree, and a cold request is refused once four of its tenant's misses have waited for 1 s.

| | `b1ac2c93`, two runs | With both |
|---|---|---|
| kB for a first answer | 1,050; 1,350 | 693 |
| Lost tenants' reads that failed | 57%; 59% | 42% |
| First answers that failed | 11 of 56; 12 of 64 | 12 of 60 |

**Requests still time out.** Each tenant's first subtrees are requested before any queue shows, and without an index each leaf costs several reads. The two changes were not measured apart. No request was refused at the default cache. The misses of an expired request are still read.

### Without descents
[Once CPU delay no longer looked like a queue](false-backlogs.md), the first subtrees were the remaining cause. One run each of two losses, with 100 tenants, 500 requests a second and about 44 first answers:

| A miss reads a subtree | First answers: median / p90; failed | kB for each | Lost tenants' reads that failed: second 0; later |
|---|---|---|---|
| Until a queue shows | 1,437 / 4,065; 7% | 1,274 | 15%; 4% |
| While the server has under 512 KiB of them in flight (`ce0f8544`) | 725 / 1,021; none | 382 | None |
| **Only if it has under 38 KiB** (`16a380d8`) | 499 / 859; none | 239 | None |

The last two rows apply to tenants without a cache at all times. Their cold opens therefore take more round trips too, which was not timed. Limits that began with a peer's failure did little: the first misses leave at 56 to 75 ms, before the server has declared one. Later reads still take 3.3 s at p99, as the index and the interior pages load at 0.7 MB/s.

## Handshakes

With the long tail, first answers of `b1ac2c93` took 145 / 340 ms with handshakes of 20 ms and 146 / 340 without. That bounds the gain of more warm connections at the noise of one run, about 15 ms, so they were not built. The stand-in keeps idle connections, so a server had 32; on S3 it has 8. Opening one without a request would mean replacing the HTTP client of `object_store`, with its proxy and certificate settings.

## One fill of 1 GB at 10 Gbit/s

`dd` took 1.0 s, a restore 2.1 s and a fill 3.7 s, on ext4 under Linux 7.3. **The target of 1.5 times `dd` is missed, and nothing was changed.** Scattered writes are not the limit there: 4 KiB writes from 8 threads under one lock, with early writeback, took 1.1 to 1.3 s. Decompression and checksums were already outside the lock.

| Stage, by the store's trace | Fill | Restore |
|---|---|---|
| The open, and the pause for first requests | 0.5 s | 0.3 s |
| The working set, in serial stages | 1.3 s | |
| The pages, with the window's ramp | 1.4 s | 1.1 s |
| The final sync | 0.5 s | 0.7 s |

The disk can start only after the trees with random keys, so a restore's floor is about 1.7 s. Starting the fill beside the sketches should save 0.6 to 0.8 s.

`d5aa086c` does that. Two alternating pairs of runs with two fills each, on a busy machine, took 4.1 to 4.5 s before and 3.4 to 4.4 s after; the medians are 4.2 and 3.8. A restore took 3.0 s there, and `dd` with direct I/O 0.93 s, so **the target is still missed.** What stands in the way, by the store's trace of a fill before the change:

- The indexes and interior pages take 0.5 s, and the window's ramp from 2 to 60 MB another 0.5 to 0.8 s.
- Once the window is open, replies still take 55 to 60 ms, but the fill asks for only 270 MB/s of stored bytes, a fifth of the link. So decoding and the scattered writes through the page cache limit it, at about 470 MB/s of file, which alone is twice `dd`. Only [large writes of whole regions](restore-speed.md#writeback-during-the-download) would avoid those.
