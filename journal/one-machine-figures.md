# The final figures on one machine

The raw results behind [docs/performance.md](../docs/performance.md). Times are in ms, as median / p99. The machines are AMD EPYC virtual machines of 32 cores and 125 GiB.

| Series | Build | Machine |
|---|---|---|
| Steady state, rack loss | `85beed4`, against the released `5647c01` | Dedicated; its CPUs waited for the host for at most 0.5% of the time |
| Fill at 1 Gbit/s, memory, and a [discarded attempt](#the-discarded-attempt) | `85beed4` | Another dedicated one |
| The [repeated runs](#the-repeated-runs) | `1d6a628`, which adds one change of the hedge timeout | The development machine, with up to six of them at a time |

## Steady state

`commit --durability LEVEL --tenants 1 --skip-phases bill --rates 100,2000 --duration 7s`, with the levels alternating. The servers' directories were on ext4, where writing and syncing 16 KiB took 0.21 / 0.35 before and 0.14 / 0.25 afterwards, and the store's on tmpfs. No request failed and no answer was wrong.

| Phase | `bucket`, three runs | PUTs for each commit | `replicated`, three runs | PUTs for each commit |
|---|---|---|---|---|
| 100 commits a second | 65.4 / 89.4, 63.6 / 90.6, 64.2 / 88.7 | 1.53 | 2.9 / 7.1, 2.8 / 5.7, 3.1 / 6.7 | 0.024 |
| 2,000 a second | 73.0 / 104, 73.4 / 97.7, 74.8 / 101 | 0.115 | 5.3 / 18.8, 5.0 / 14.5, 5.2 / 13.7 | 0.010 |
| 256 clients | 86.7 / 122, 87.4 / 125, 89.5 / 139 | 0.051 | 28.1 / 87.4, 23.1 / 78.3, 22.3 / 58 | 0.013 |
| Their commits a second | 2,908, 2,882, 2,794 | | 7,843, 9,271, 10,102 | |
| Interactive transactions a second | 16.6, 16.7, 17.4 | 1.09 | 371, 412, 401 | 0.015 |
| Read, idle | 1.18 / 2.15, 1.73 / 2.88, 1.26 / 2.2 | | 1.3 / 2.34, 1.19 / 2.23, 1.34 / 2.29 | |
| Read beside writes | 1.39 / 2.96, 1.4 / 2.82, 1.21 / 3.01 | | 1.05 / 2.75, 1.16 / 2.66, 1.37 / 3.01 | |

At `replicated`, the targets of 10,000 commits a second (met in one run of three), 500 interactive transactions a second and a median within 2 ms of one sync are missed. The phases were shorter than the default 10 s, and a new write-ahead log syncs more slowly for its first 128 MiB.

## A rack's loss

Fourteen `campaign` processes on loopback addresses: twelve server hosts, a store and a client, with everything on tmpfs. Each build imported its own templates with `prepare --aging-writes 300 --serve-arg=--retention=0s`, and each run got a copy of that store.

```sh
pagefill-bench campaign --pagefill BUILD --racks 6 --tenants 840 --total-mb-per-s 600 --aging-writes 300 \
    --standby-poll-interval 1s --read-back-duration 6s --losses crash:65-75,silent:89-99,crash:113-123
# The second pair of runs: --losses silent:72-82,crash:96-106,silent:120-130
```

Three pairs were planned and two fitted the time, so `85beed4` has 982 samples, not 1,000. Its setup ended at seconds 50 and 47, and that of `5647c01` at 37 and 35.

| | `85beed4` | `5647c01` |
|---|---|---|
| First run; its three losses | 33.9 / 215; 26.2 / 248, 27 / 196, 41.5 / 215 | 95.9 / 261; 81 / 227, 84.5 / 287, 125 / 261 |
| Second run; its three losses | 32.4 / 209; 26.3 / 197, 33 / 210, 34.6 / 207 | 102 / 337; 90.1 / 253, 94.2 / 442, 133 / 319 |
| Pooled p90; maximum | 130; 306 | 220; 445 |
| Slower than 200 ms | 10 cold joins, 2 cold writes, 2 hot writes | 106 hot writes, 18 cold joins, 15 cold writes, 17 others |
| `orders`; `text-keys`; `wide-rows` | 29 / 192; 32 / 210; 33 / 218 | 100 / 300; 100 / 315; 141 / 327 |
| `overflow`; `fts5`; `orm` | 35 / 192; 33 / 264; 33 / 209 | 95 / 261; 91 / 337; 96 / 322 |
| Store requests; kB; CPU ms for a lost tenant, net of the second before | 4.8; -34; 8.8 | 19.7; 162; 15.3 |
| All tenants' reads; writes, before a fault | 3.1 / 13; 64 / 147 | 2.8 / 22; 63 / 138 |
| Lost the owner, in the next 10 s | 5.6 / 313; 83 / 596 | 6.1 / 486; 84 / 1,487 |
| Lost a peer | 4.9 / 298; 79 / 823 | 5.0 / 364; 72 / 730 |
| Lost nothing | 5.0 / 254; 78 / 599 | 4.2 / 324; 73 / 652 |
| The hottest tenant's reads; writes; failures | 48 / 1,245; 73 / 2,553; 117 of 76,539 | 59 / failed; 70 / failed; 1,373 of 89,125 |
| Seconds until a standby has the working set, first two losses: median, p90, p99 | 5.1, 8.2, not within 23 | 4.2, 13.1, 14.1 |
| The same for the hot pages | 4.2, 5.1, 7.4 | The same as above |
| Tenants without a loaded standby at the last listing of each loss, over both runs | 32, 5, 10 | 0, 0, 244 |
| Store MB/s in seconds 2 to 6: minimum, median, maximum | 192, 499, 598 | 324, 555, 595 |
| The machine's busy CPU in the first 300 ms | 32 to 53% | 52 to 79% |
| Written rows read back, all right | 7,148 | 7,219 |

- The negative net bytes are an artifact: before some faults the store served up to 205 MB/s, presumably for moves to the returned rack. The manual gives gross costs.
- The 32 tenants without a loaded standby just before a second loss were not traced. Only 3 or fewer lacked the hot pages.
- **Tenants that lost nothing slow down during the fill**: their reads' p99 rises from 13 to 254 ms, and their writes' from 147 to 599. Misses rise fourfold, against a target of 1.25. The cause was not traced.
- **The hottest tenant still gets `OVERLOADED`**, a tenth as often as before. [busy-tenant.md](busy-tenant.md) had no failure with twelve tenants.

## The discarded attempt

The second dedicated machine's CPUs waited 2,391 s for their host during 376 s of measurements. Four `cold-open` runs and a `scan` ran into their timeouts and gave no figures; they were repeated as below, the scan without `overflow`. `failover --kinds ordinary --ordinary-traffic` on the six schemas gave 131 / 1,586 by crash and 72 / 461 silently, with 142 samples each, and 1,947 of about 13,700 requests failed, the most frequent error being `OVERLOADED`. That run also lacked `--hot-keys 4`, so its hottest tenant drew from all its keys after the fault. The two causes were not separated.

The fill at 1 Gbit/s ran at the end of that period: 6,034, 6,148 and 6,446 ms, and restores of 4,940, 5,007 and 5,030 ms. `memory` ran after it, with no waiting. It gave 362 and 375 MiB paused, and peaks of 631 and 637.

## The repeated runs

The load average was 11 to 23. No request failed and no answer was wrong. Cost is store requests and MB for each open.

| `cold-open` | Samples of each | By rowid; maximum; cost | By index; maximum; cost |
|---|---|---|---|
| `orders:200MB` | 200 | 142 / 172; 187; 71, 4.9 | 185 / 240; 251; 75, 5.2 |
| `held-out:200MB`, timed here for the first time at this size | 200 | 141 / 174; 177; 76, 4.3 | 191 / 247; 273; 82, 5.1 |
| `fts5:200MB` | 200 | 146 / 173; 180; 78, 5.5 | 390 / 597; 655; 145, 9.8 |
| `2GB` | 100 | 150 / 174; 175; 96, 13.0 | 184 / 242; 244; 99, 13.4 |
| `30GB --fork`: `85beed4` on a backup that `7bc43ec` wrote, earlier, on a busy machine | 100 | 147 / 170 | 184 / 229; about 430, 103 |

The full-text lookup was expected at about 255 ms, from the runs made while it was tuned. The difference was not traced; at 10 opens a second its 9.8 MB use 78% of the link.

| Command | Result |
|---|---|
| `scan --templates 1GB`: minimum, median, maximum | Forward 648, 680, 694 (424 over local pages); backward 714, 719, 733 (487); index range 209, 211, 234; `LIMIT 10` 78, 90, 121; index-driven 1,261, 1,794, 4,765 |
| The index-driven scan again, alone | 1,256, 1,327, 1,364. The slow runs above were not traced |
| `miss-under-fill --templates 500MB --samples 600 --rate 60` | 50.8 / 78.9 idle, and 61.9 / 94.5 with 95% of the link used: 1.20x |
| `failover --kinds ordinary --ordinary-traffic --hot-keys 4 --aging-writes 300 --samples 130`, six schemas | Crash 32.2 / 191, at most 287. Silent 46.9 / 208, at most 215. 98.9% within 200 ms, no false failover, no lost tenant without a standby |
| `fill --templates 1GB --client-mb-per-s 1250`, on ext4 | Fills of 3,663, 3,860 and 3,915; restores of 2,087, 2,190 and 2,265 |
| `idle --servers 60 --racks 10 --templates 300kB` | 2.6 to 4.1% of a core, median 2.9; 109 MiB; 2.13 store requests a second, above the target of 2 |
| `read_speed` on `orders:200MB`, built at `a213581` | Points 1.10x, ranges 0.75x, scans 0.73x. The target is 0.9x. The 0.90x of `e674704` was measured on another machine, and the two builds were not compared on one |

## Figures that left the manual

These are of `e674704`, with three servers, the store and the client each on a machine of 8 cores whose network adds 2 to 3 ms.

| | `bucket` | `replicated` |
|---|---|---|
| Commit at 100 a second; at 2,000 | 73 / 97; 86 / 120 | 11 / 27; 24 / 106 |
| Commits a second, 256 clients; interactive transactions | 2,350; 14 | 4,500; 106 |
| Cold open at 200 MB by rowid; by index; through FTS5 | 143 / 176; 175 / 227; 678 / 848 | |
| Fill of 1 GB at 1 Gbit/s; memory at 2 GB, paused and peak | 5.9 s; 494 and 753 MiB | |
| A scan of 50,000 pages in rows of 2 to 40 kB; 5,000 scattered rows | 790 to 840; 1,115 | |
