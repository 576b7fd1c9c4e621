# The figures of the hot-key benchmark

These were the manual's until [the main benchmark](main-benchmark.md) replaced the scenario. Nine keys in ten repeated one of four, the servers were nearly idle, and clients used only survivors. The commands are those of `0fdca77`.

Each lost tenant sends one request at the instant of the fault, under load. Times are in ms from the fault to the checked answer, as median / p99. A failed request counts as infinitely slow. No run returned a wrong answer.

| The next request of each lost tenant | Build | Lost tenants | Latency | Within 200 ms |
|---|---|---|---|---|
| A rack among 12 small servers, in a schema that was kept out of tuning | Recent | 130 | 43 / 358 | 91% |
| Six racks in turn among the same servers, which one tenant overloads | Recent | 111 to 335 each | 157 / 650 | 63% |
| A rack among 24 servers, tenants of 200 MB | Earlier | 270 | 40 / 276 | 94% |
| A rack among 600 servers, tenants of 200 MB | Earlier | 2,100 | 71 / 326 | 90% |
| Six racks in turn among 600 servers, tenants of 20 MB | Earlier | 2,100 to 2,500 each | 70 / 463 | 92% |

Both are builds of this release. The earlier one loaded standbys from the bucket, had no [protection against a slow store](../docs/bucket.md#a-slow-or-overloaded-store), and took some late pings for failures; the large runs have not been repeated. The recent one lacks only the longer hedge timeout for a slow owner. [Performance](../docs/performance.md) has the same test on one machine.

The 200 ms are met by most requests, and not at the 99th percentile. The slow ones are:

- **Cold joins, and full-text queries.** They need two or three store round trips in sequence, of 65 ms or more each.
- **Writes.** A first write waits 45 to 80 ms for the takeover and then for one PUT, and a cold one for its pages too.
- **Any request within seconds of another loss.** On one machine a new standby has its hot pages within 8 s of a loss, though 3% lacked the rest of the working set after 23 s. On overloaded ones a fifth still had none after 12 s. Until then even hot pages come from the bucket.

**Losses in quick succession can overload the store.** With 200 MB tenants and a rack lost every 28 s, the earlier build's 600 servers [stopped recovering](#tenants-of-200-mb) at the fourth. The current code [recovers with 240 servers](#repeated-losses-on-one-machine) and smaller tenants, but has not run at that scale.

## The requests

The ordinary mix is 40% point reads through an index, 20% lists of 20 rows, 20% joins of 20 by 3 rows, and 20% updates. Nine keys in ten are **hot**: the same request ran a few seconds before the fault. The others are **cold**, drawn uniformly. The six schemas have dense rowids, random text keys, wide `WITHOUT ROWID` rows, overflow rows, FTS5, and triggers.

## A rack among 12 small servers

The recent build, with 840 tenants of 200 MB in racks of two. Each row is one run.

| Run | Samples | First request | Hot point read | Hot write | Failovers from a live server |
|---|---|---|---|---|---|
| The held-out schema: one crash | 130 | 43 / 358 | 37 / 63 | 134 / 180 | 0 |
| Then two racks silent at once, a third of the servers | 264 | 165 / 3,058 | 110 / 538 | 295 / 3,058 | 4 |
| The six schemas: four losses, 24 s apart | 721 | 173 / 814 | | | 0 |
| The previous release, the same four losses | 743 | 202 / 842 | | | 0 |

In the second row, tenants that lost owner and standby together are apart: their reads took 1,513 at the median and their writes 2,832.

**The hottest tenant overloads these machines.** It sends 500 requests a second, a tenth of them cold once it has been lost, and its fill is paused 10 s after each loss. In the six schemas its lists and joins return 400 kB. All tenants' reads then took 27 to 36 ms before any fault, against 10 on the larger machines. It failed 57% of its requests over six losses, against 11% over four on the previous release, and the store throttled 76,000 requests. Reads that were copied to its standby are the probable cause; the fix for that has not run on these machines. In the held-out schema it failed 3%.

The sixth loss was followed for a minute. Of its 335 tenants, a third were complete by then, with the fill at about half of the store's egress. Waiting requests delayed the read-back past the servers' shutdown, so 784 written rows of that run and all 3,626 of the held-out one are unchecked.

## A rack among 24 servers

The earlier build. A run loses four racks of 4 servers, 24 s apart, among 1,680 tenants of 200 MB. Three runs alternated with three of the previous release, which had no replica groups.

| Loss | Samples | Earlier build | Its worst run's p99 | Previous release |
|---|---|---|---|---|
| First, a crash: the ordinary mix | 805 | 40 / 276 | 414 | 101 / 607 |
| Second, silent: the ordinary mix | 980 | 47 / 724 | 1,043 | 115 / 659 |
| Third, a crash: cold point reads | 1,199 | 107 / 303 | 334 | 160 / 426 |
| Fourth, silent: hot point reads | 1,475 | 37 / 649 | 743 | 109 / 535 |

The p99 of the later losses is that of tenants whose standby had not loaded: 4% at the second, 20% at the third and 31% at the fourth, counted 12 s before the fault. The previous release's standbys were smaller, and 5 to 9% were missing.

| The first loss, by request | Samples | Median | p90 | Of the median: to reach the new server; pages; commit |
|---|---|---|---|---|
| Hot point read | 286 | 32 | 48 | 22; 0; 0 |
| Hot list or join | 275 | 34 to 36 | 51 to 70 | 22; 0; 0 |
| Hot write | 162 | 125 | 190 | 47; 0; 67 |
| Cold point read | 23 | 101 | 180 | 23; 69; 0 |
| Cold list | 20 | 137 | 204 | 24; 87; 0 |
| Cold join | 19 | 212 | 287 | 20; 173; 0 |
| Cold write | 20 | 184 | 242 | 46; 48; 63 |

| Cost for each lost tenant in the first 300 ms | Store requests | kB | Server CPU, ms |
|---|---|---|---|
| The ordinary mix at the first loss, with all other traffic | 7.8 | 50 | 24 |
| The same, above the rate before the fault | 6.8 | 43 | 12 |
| The previous release, above that rate | 17.6 | 107 | 15 |
| Cold point reads; hot ones, above that rate | 7.8; 2.6 | Hidden by moves in progress | 8.5; 5.1 |

### Variations

Each is one run, with 260 to 530 samples for a loss unless stated.

| Variation | Result |
|---|---|
| `replicated` tenants, the ordinary mix | 41 / 523, and 46 / 580 at a second loss |
| A long-tailed store, the ordinary mix | 46 / 254, and 47 / 619 at a second loss. Hot reads at a third took 52 / 1,219 |
| The `change-feed` schema before it was tuned for, the ordinary mix | 43 / 315, and 59 / 2,756 at a second loss. Cold reads at a third took 526 / 5,647, a third of them without a standby |
| Every request a cold join | 310 / 829 |
| Every request a cold transaction of three reads, at a second loss | 241 / 1,897 |
| Every request a cold transaction of a read and two writes, at a third loss | 344 / 1,260; 281 / 597 at `replicated` |
| Every request a cold list, at a fourth loss; a hot write, at a fifth | 389 / 2,056; 263 / 772 |
| Owner and standby lost together, with two racks; about 60 samples each | Cold reads 485 and writes 2,690 at the median; 1,340 and 4,970 at most |
| One server among six, the ordinary mix; 76 samples | 54 at the median and 424 at most. Its hot writes take 180, as one silent server is given longer than a silent rack |

In the transaction, list and hot-write rows at `bucket`, earlier losses' fills were still running.

### Other tenants

| | Before the fault | The next 10 s |
|---|---|---|
| Cold reads of surviving tenants, with the fill at 70 to 90% of the links | 65 / 112 | 77 / 200 |
| Reads of tenants that lost a standby or witness; that lost nothing | 10 / 101 | 13 / 196; 12 / 173 |
| Their writes | 79 / 205 | 94 / 359; 95 / 314 |
| Their writes at `replicated` | 20 / 143 | 46 / 1,118; 37 / 917 |

Losing a peer costs little more than sharing the links with the fill. In 12 losses, 16 tenants failed over from a live server. The hottest tenant failed 0.2% of its requests, and 9% on the previous release.

## A rack among 600 servers

The earlier build. 42,000 tenants run on 100 machines, in 20 racks of 30 servers.

### Tenants of 200 MB

| Loss, 28 s apart | Crash | Silent | Crash | Silent | Silent | Crash |
|---|---|---|---|---|---|---|
| First requests | 2,109 | 2,251 | 2,306 | 2,124 | 2,615 | 2,439 |
| Median | 71 | 74 | 87 | 96 | 161 | 371 |
| p99 | 326 | 735 | 1,736 | 19,300 | Failed | Failed |
| Failed | 0 | 0 | 0 | 20 | 60 | 244 |
| Misses of other tenants in the next 12 s | 92 / 362 | 92 / 295 | 123 / 1,824 | 140 / 6,856 | | |

At the first loss, hot point reads took 50 / 134, hot writes 161 / 362 and cold point reads 130 at the median. Eleven other tenants failed over. The fill reached 90% of the store's egress in its third second, at which rate the 245 GB need about 140 s.

By the third loss, one of the store's 20 links had a standing queue of 1.7 s. At the fourth, a shard of the stand-in reached its limit of 20,000 connections, and eight others followed. Timeouts then caused about 200 needless failovers a second, and the fleet had not recovered two minutes later, when it was stopped. S3 has no such connection limit. The first minute and the full hydration were therefore not measured at this tenant size, and written rows were not read back.

### Tenants of 20 MB

Standbys load and fills end sooner here, so this run shows the fleet when it keeps up. None of its 1.8 million requests failed, and every written row was read back.

| Loss, 36 s apart | Crash | Silent | Crash | Silent | Silent | Crash | A second rack, 8 s into that fill |
|---|---|---|---|---|---|---|---|
| First requests | 2,078 | 2,167 | 2,301 | 2,353 | 2,409 | 2,490 | 2,473 |
| Median | 61 | 64 | 69 | 68 | 79 | 77 | 116 |
| p99 | 539 | 263 | 369 | 463 | 697 | 746 | 1,429 |
| Misses of other tenants during the fill | 73 / 150 | 73 / 148 | 80 / 171 | 79 / 172 | 82 / 305 | 90 / 323 | 92 / 356 |
| Failovers from a live server | 21 | 3 | 4 | 1 | 23 | 26, with the next | |

| The six losses, by request | Samples | Latency |
|---|---|---|
| Hot point read | 4,975 | 53 / 208 |
| Hot list; hot join | 2,470; 2,589 | 60 / 337; 65 / 263 |
| Hot write | 2,454 | 163 / 747 |
| Cold point read | 540 | 120 / 706 |
| Cold list; cold join | 250; 273 | 178 / 1,088; 239 / 1,082 |
| Cold write | 247 | 198 / 821 |

A lost tenant cost 5.5 store requests, 79 kB and 21 ms of CPU in the first 300 ms, all other traffic included. The servers' machines were then 50% busy at the median and 92% at most. After the first loss, 83% of the files were complete within 17 s. For 10 s after each rack's return, writes of all tenants had a p99 of 2.1 s, probably behind the membership listings on one shard.

## Repeated losses on one machine

`2dab056`, with ten tenants of 20 MB for each server, on a machine of 32 cores that had other load. One of six racks was lost every 28 s, six times, and returned with empty disks after 12 s; the last stayed down. Each column is one run of `tests/cases/overload/repeated_rack_losses_recover.py`. No tenant failed over from a live server, and every written row was read back.

| | 240 servers | 120 servers, with 2,500 reads a second for the bucket |
|---|---|---|
| First request at the first loss; at the sixth | 156 / 792; 188 / 785 | 72 / 251; 400 / 2,508 |
| Failed background requests | 0 of 231,139 | 0 of 143,796 |
| Throttled store requests | 0 | 117,058 |
| The sixth loss's fills | All 694 within 44 s | All 399 within 88 s |

## Power loss

The recent build. Three servers of one core held `replicated` tenants, and tenants that kept switching level. One, two and all three lost power three times each, which dropped their unsynced writes. Before all three did, they were cut off from each other and the store. `pagefill-faults record` checked 7,400 acknowledged writes and 26,000 reads, and found no violation. The longest wait for a write was 16 s, including the 3 to 4 s without power.

## Method

| | 12 servers | 24 servers | 600 servers |
|---|---|---|---|
| Servers | One on each machine of 4 cores | One on each machine of 8 cores | Six on each machine of 6 cores, with `--worker-threads 2` |
| Store | 3 shards of 3 cores, 600 MB/s in all | 6 shards of 4 cores, 1,200 MB/s in all | 20 shards of 6 cores, 2,000 MB/s in all |
| Clients | 1 machine of 8 cores | 2 machines of 8 cores | 8 machines of 8 cores |
| Load | As for 24 servers, with half the tenants | 1,380 requests a second; a tenant writes 0.1 to 1 times a second, and the hottest 100 | 6,300 requests a second; 0.3 times those rates |
| Hot keys of a tenant | 4 | 4 | 1 |

The store and the data are those of [Performance](../docs/performance.md#method). The machines are virtual, whose network adds 2 to 3 ms to each round trip and uses their CPU. Their speed varies up to twofold. They share physical hosts, and some lost up to 17% of their CPU time to others, which widens every p99.

- A crash is SIGKILL and a silent failure is SIGSTOP. The rack returns with empty disks after 6 to 25 s, and the unfinished fills are then paused.
- Before the first loss every fill is paused too, because the disks cannot hold all tenants. Hot pages are loaded, and surviving tenants get only hot keys.
- First requests leave 3 ms after the fault, inside the measured time. Among 24 and 600, servers log every request.

Every host ran this command, here without the [lists of hosts](../docs/fleet.md#running-a-campaign):

```sh
pagefill-bench campaign --total-mb-per-s 600 --aging-writes 300 --tenants 840 --miss-rate 50 \
    --losses crash:115-125,silent:139-149,crash:163-173,silent:187-197,crash:211-221,silent:235-300
pagefill-bench campaign --total-mb-per-s 1200 --aging-writes 300 \
    --losses crash:96-106,silent:120-130,crash:144-154:cold-read,silent:168-174:hot-read
pagefill-bench campaign --total-mb-per-s 2000 --aging-writes 300 --servers-per-host 6 --racks 20 \
    --tenants 42000 --hot-keys 1 --rate-scale 0.3 --miss-rate 200 --serve-arg=--worker-threads=2 \
    --losses crash:520-532,silent:548-560,crash:576-588,silent:604-616,silent:632-644,crash:660-850
```

## On one machine

Twelve servers in six racks hold 840 tenants of 200 MB, and the store sends at most 600 MB/s. Each lost tenant sends one request of the [ordinary mix](#the-requests) at the fault, and the time runs from the fault. Two runs of three losses, 24 s apart, alternated with two of the previous release. The [method](#method) is otherwise the fleet's, on loopback addresses:

```sh
pagefill-bench campaign --tenants 840 --total-mb-per-s 600 --aging-writes 300 \
    --standby-poll-interval 1s --losses crash:65-75,silent:89-99,crash:113-123
```

| First request | Samples | This release | Previous release |
|---|---|---|---|
| **All** | 982 | **33 / 209** | 100 / 315 |
| Within 200 ms | | 98.6% | 85.0% |
| The worse run's p99 | | 215 | 337 |
| Crash; silent failure | 493; 489 | 35 / 223; 30 / 202 | 100 / 341; 97 / 302 |
| Hot point read | 326 | 26 / 44 | 83 / 190 |
| Hot list; hot join | 196; 170 | 28 / 47; 30 / 174 | 89 / 180; 91 / 294 |
| Hot write | 188 | 117 / 209 | 202 / 292 |
| Cold point read; list, as median / maximum | 44; 15 | 91 / 167; 121 / 196 | 136 / 198; 178 / 337 |
| Cold join; write, as median / maximum | 28; 15 | 192 / 272; 171 / 306 | 253 / 350; 221 / 445 |

Ten of the 14 requests over 200 ms were cold joins, and the others were writes.

| Cost and side effects | This release | Previous release |
|---|---|---|
| Store requests, bytes and server CPU for a lost tenant in the first 300 ms, all other traffic included | 6.6, 62 kB, 17 ms | 21, 179 kB, 21 ms |
| Misses of other tenants, before the fault; in the next 10 s | 56 / 84; 71 / 343 | 59 / 132; 73 / 512 |
| Reads of tenants that lost nothing, in those 10 s (3 / 13 before) | 5 / 254 | 4 / 324 |
| Their writes (64 / 147 before) | 78 / 599 | 73 / 652 |
| Seconds until a new standby has its working set: median, p90 | 5, 8 | 4, 13 |
| Lost tenants without a loaded standby 12 s before the fault | 2 | 42 |
| Failovers from a live server | 0 | 0 |
| Failed requests of the hottest tenant, which sends 500 a second; no other tenant had any | 0.15%, `OVERLOADED` | 1.5% |

When one server of 70 tenants is lost and six survive, first requests take 32 / 191 after a crash and 47 / 208 after a silent failure, with 142 samples each. That is `failover --kinds ordinary --ordinary-traffic --hot-keys 4` with the same templates.

## The durability levels across builds

The manual's table of the levels is of the release `2c31e40`. Writers now wait while the bucket is 4 MiB behind, and a write after 10 ms without one takes one more LAN round trip. These are the ranges of three alternating runs of `commit --durability LEVEL --tenants 1 --aging-writes 100 --rates 100 --duration 6s` and `failover --kinds hot-read,hot-write --hot-keys 4 --tenants 30 --samples 60 --templates 20MB --aging-writes 100`. Times are medians.

| | `2c31e40` | `04b1a53` |
|---|---|---|
| `bucket`: commit at 100 a second | 60 to 65 | 62 to 66 |
| `bucket`: commits a second, 256 clients | 2,840 to 2,890 | 2,790 to 2,860 |
| `replicated`: commit at 100 a second | 2.9 | 3.1 to 3.8 |
| `replicated`: store requests for each of those | 0.09 to 0.12 | 0.24 to 0.32 |
| `replicated`: commits a second, 256 clients | 8,590 to 10,100 | 4,260 to 4,400 |
| `replicated`: interactive transactions a second | 371 to 414 | 321 to 343 |
| First hot read after a crash | 13 to 14 | 14 to 15 |
| First hot write after a crash | 108 to 113 | 108 to 113 |

Each forwarded write, and each statement of its transaction, takes another round trip, which these tables do not include. With it (`9b8188f`, three runs alternating with `2c31e40`), `replicated` reaches 242 to 271 interactive transactions and 4,180 to 4,420 commits a second.

