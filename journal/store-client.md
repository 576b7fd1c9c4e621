# A smaller store client, by ablation

[fill-scheduler.md](fill-scheduler.md) tells how the first scheduler grew. This entry tells what was left of it after each part had been turned off. Hedges and retries are in [hedged-requests.md](hedged-requests.md).

## Problem

- The client of `5647c01` had 8 priorities, 3 kinds of window, 6 budgets, and 164 numeric literals other than 0 and 1 in its scheduling and retry code. Each part had been added for one failure and never turned off again after the next was added.
- `find_first_waiter` scanned every tenant under one mutex, several times for each request. A test with 40,000 tenants was stopped after 9 minutes of CPU. It now takes about 10 s, with a second cluster size added.
- Time in the local queue counted against a request's 10 s. A caller that timed out there retried into the same queue.
- Nobody had tried small background reads under one rate limit for the whole bucket. The fill then used 6% of its link, and misses took 2.6 times as long.

**Why our checks missed these.** No test had more than a few thousand tenants, and virtual time hides CPU time. The one test of a rate limit used only large, divisible reads.

## Method

`cargo run --release -p pagefill-store --example fill_contention -- --virtual-time --seed N ARGUMENTS`. A cell is the p99 of 4 KiB misses in ms and the link's use, both including the fill's start. Idle p99 is 77 ms; the old client had 71 with several servers, from a third copy of each read. Switches for the ablations were throwaway edits. An ablation is the mean of two seeds, so differences under about 8 ms or 3 points are noise.

With M = `--queue-depth 8 --read-bytes 1000000 --misses-per-s 200 --seconds 20`:

| Case | Arguments |
|---|---|
| One | `--misses-per-s 200 --seconds 20` |
| 10 Gbit/s | `--client-mb-per-s 1250 --tenants 1 --queue-depth 128 --seconds 6` |
| Rack | M `--servers 10 --total-mb-per-s 600 --links 6 --tenants 20 --standbys 30 --tenant-mb 200` |
| Fleet | M `--servers 120 --total-mb-per-s 340 --links 3 --standbys 7` |
| Uneven | M `--servers 100 --total-mb-per-s 300 --links 5 --link-ratio 2 --tenant-mb 20 --standbys 9 --tenants 5` |
| Slow | M `--servers 54 --total-mb-per-s 127 --links 6 --slowest-link-factor 0.3 --standbys 9 --tenants 5` |
| Few | M `--servers 4 --total-mb-per-s 600 --links 6 --slowest-link-factor 0.06 --tenants 12` |
| Polluted | M `--servers 20 --total-mb-per-s 250 --initial-queue-ms 500 --idle-seconds 2` |
| Limit | M `--servers 40 --total-mb-per-s 400 --prefix-reads-per-s 1800 --standbys 9` |
| Tight limit | M `--servers 200 --total-mb-per-s 560 --prefix-reads-per-s 1800 --standbys 7` |
| Scan | One, with `--scan-interval-s 3` |
| Shared scan | M `--servers 30 --total-mb-per-s 600 --client-mb-per-s 1250 --scan-interval-s 3` |
| Shift N | `--latency-shift-ms N --seconds 40 --misses-per-s 10` |
| Long | `--servers 30 --total-mb-per-s 100 --seconds 240 --queue-depth 8` |

## The old client, one part off at a time

| Off | Where it showed | With | Without | Decision |
|---|---|---|---|---|
| Pacing | 10 Gbit/s; One; Slow | 108, 68%; 96, 90%; 106 | 84, 89%; 93, 94%; 134 | Deleted, but for requests larger than a window |
| Return of a typical tenant to an equal share | 10 Gbit/s; Fleet | 108, 68%; 94 | 84, 82%; 85 | Deleted |
| Immediate decrease after a severe round | 10 Gbit/s | 108, 68% | 99, 84% | Deleted |
| Decrease after four overloaded samples | Nowhere | | | Deleted |
| Fair-queue weights by delay | Rack | 90% | 88% | Deleted |
| Four special cases of the part size | Nowhere | | | Deleted |
| The baseline's ceiling, runs, outlier filter, shift test and margin, each alone | Outlier filter, One with a long tail | 121, 86% | 128, 80% | They covered for each other. Replaced by one test |
| A window for each tenant | Slow; Few | 106; 90 | 1,014; 4,866 | Kept |
| A tenant's pause; its smaller parts | Slow; Few | 106; 90 | 142; 214 | Kept |
| Initial window divided by the server count | Slow | 106 | 222 | Kept |
| A scan starts at the fill's window | Scan | 107 | 371 | Kept |
| The fill yields to a scan | Scan | 107, 88% | 162, 64% | Kept |
| Calibration | Long | 86 | 93 | Kept |

**Pacing was the surprise.** It had been there from the first controller, and turning it off improved most cases. A window alone is self-clocked: a longer queue slows the sender at once. Pacing by a smoothed round trip probably put a lag into that loop.

## The new client

- One queue for each lane, in which the tenant with the fewest bytes in flight goes first. That needs no virtual time or weights, and is two B-trees.
- A queued call fails only during an outage, and its timeout otherwise starts at admission.
- One `Window` type, unpaced, with one target.
- The baseline is a mean of 128 idle samples. A two-sided cumulative sum discards it when it is wrong.
- Calibration follows the store's clock, so it no longer needs NTP.
- A throttled read doubles the cost of a background request. The cost is both the least size of a part and the least that a small read is charged, which is what the old client lacked.
- Six priorities and three budgets: late hedges, retries during an outage, and yields. The same files have about 105 literals in place of 164, and 1,400 lines of code in place of 1,808. That is a third fewer constants, not the tenth that I had hoped for: the rest earned their place below, or are limits and timeouts.

The old client is `19cae2f` and the new one `7718eeb`, with three later corrections up to `a6aa0c0`. Four seeds each, none used for tuning the new one:

| Case | `5647c01`'s scheduler | `a6aa0c0` |
|---|---|---|
| One; with a long tail | 93, 90%; 120, 84% | 88, 95%; 105, 94% |
| 10 Gbit/s | 106, 74% | 88, 87% |
| Rack; with a long tail | 84, 90%; **77**, 87% | 90, 92%; **108**, 91% |
| Fleet | 93, 88% | 89, 91% |
| Uneven | 96, 86% | 98, 87% |
| Slow | 106, 83% | 98, 87% |
| Few | 96, 85% | 102, 91% |
| Polluted | 90, 92% | 86, 94% |
| Limit | 186, 6% | 98, 91% |
| Tight limit | 416, 3% | 199, 74% |
| Scan, and a scan's ms | 103, 90%, 1,365 | 95, 94%, 1,327 |
| Shared scan | 108, 90%, **975** | 88, 95%, **1,250** |

Rack is slower because the third copy is gone; its idle p99 rose as much, from 67 to 93 ms with a long tail. Uneven, Slow, Few and Limit are 1.27 to 1.32 times idle, and so miss 1.25.

Over HTTP against the stand-in, on a quiet machine of 32 cores, alternately, three runs of 20 s each, as loaded over idle p99 and link use:

| Case | `5647c01` | `a6aa0c0` |
|---|---|---|
| One server | 1.20-1.26, 88-90% | 1.15-1.16, 94-95% |
| One server, long tail | 1.17-1.21, 87-89% | 1.18-1.19, 94-95% |
| 20 servers of 16 tenants share 500 MB/s | 1.14-1.17 (83-85 ms), 88-91% | 1.11-1.13 (86-87 ms), 93% |
| The same, long tail | 1.17-1.18, 87-89% | 1.09-1.14, 93-94% |
| 20 servers, 400 MB/s, 1,800 reads/s in all | 6.1-8.7, 7-9% | 1.21-1.26, 91% |

### Each part of the new client

| Off | Case | With | Without |
|---|---|---|---|
| Tenant windows | Slow; Few; Rack | 98; 100; 89, 89% | 476; 1,204; 92, 86% |
| A tenant's pause | Slow | 98 | 162 |
| Parts of 0.4 tenant windows (whole ones instead) | Slow | 98 | 115 |
| Initial window by server count | Slow | 98 | 196 |
| The ramp | A fill of 5 s | 84% | 48% |
| The test for a lower baseline | Polluted | 87 | 517 |
| The test for a higher baseline | Shift 100 | 86% | 0% |
| Restarting the ramp after either | Shift 100 | 86% | 76% |
| Calibration | Shift 20; Long | 62%; 87 | 2%; 90 |
| Leaving shared delay to the server's window | Shift 100; two tenants' MB/s | 86%; 65 and 43 | 57%; 80 and 10 |
| A higher target for small windows | Long, slowest server over the mean | 0.21 | 0.11 |
| The cost of a request | Limit | 100, 91% | 6,979, 19% |
| No growth while that cost binds | Limit | 100 | 124 |
| The server's pause | Tight limit | 184, 73% | 206, 66% |
| The fill counts a scan's bytes | A scan's ms | 1,284 | 2,205 |
| The fill's window is frozen in a scan | Scan | 124 | 185 |
| A scan starts at the fill's window | Scan | 124 | 264 |
| A higher target and faster ramp for scans | Scan, and a scan's ms | 117, 1,285 | **97**, 1,330: deleted |
| Growth only while the window is in use | Nowhere | | Kept without evidence: no case here has a sender that is limited by its disk |

### On 24 machines

One run of each variant of `7718eeb`, with 8 cores a server, 6 shards and 1,200 MB/s. Times are median / p99 at the client. With about 300 first requests, their p99 is good to 30 ms at best.

| Variant | Cold first read; store requests | Misses before the loss | Misses under the fill | Fill, MB/s |
|---|---|---|---|---|
| `5647c01`, with its own protocol and layout | 147 / 256; 18 | 68 / 148 | 84 / 200-380 | 75-85% of the link |
| All on | 100 / 183; 8.7 | 62 / 91 | 76 / 141 | 1,070 |
| No immediate hedges, no yield | 107 / 207; 5.3 | 74 / 103 | 87 / 143 | 1,040 |
| No tenant windows, no failover limit on hedges | 97 / 185; 9.0 | 62 / 92 | 72 / 134 | 930, with 925 throttled reads against 62 |

**Under the fill that is 1.55 times idle, and misses the target of 1.25.** I did not find where the difference from one machine comes from. These figures include the first seconds after the loss and the servers' CPU, which the example has not. A lower target is not the remedy: 0.06 gains 3 ms in the model and 0.04 gains 3 to 6, for which a short fill drops to 78% of its link. The other parts were not turned off on real machines.

## What failed

| Idea | Result |
|---|---|
| A tenant's window as a share of the server's, so that it needs no ramp of its own | Slow 206, Few 435. The server's ramp drags the slow tenants up with it |
| Tenant windows with an absolute target, without the server's mean | The best p99 (Few 90), but one of two tenants got 10 MB/s and the other 80 |
| A baseline that forgets in 2.5 s, to follow a change of latency | Its noise raised Uneven from 97 to 114, and at Shift 100 it still did not recover by itself |
| Learning the baseline whenever the window is at its floor | Slow 130 against 102: servers behind a slow link learn its queue |
| Two moving means as upper bounds on the baseline | Polluted stayed at 138, inside their margins. The cumulative sum gives 87 with fewer constants |
| One weight for both the ramp and the steady gain | It looked free in every case above. Over 30 seeds, two tenants' shares differed by up to 1.65: the test's four seeds had been lucky. Now 28 of 30 are within a tenth |
| A higher target for small tenant windows, against starvation on a slow path | No effect. A floor of 1/48 of an equal share left 1 seed in 12 under 0.5 MB/s, where 3 had been at or under it |

## Limits

- Servers are not fair to each other. Small errors of their baselines leave the slowest with 0.06 to 0.2 of the mean rate, and under a rate limit with 0.01. The link stays full, and slow servers take over as others finish.
- After the store's latency rises by 20 ms, a lone fill averages 77% of its link over the next 40 s.
- Constants were chosen on the model and checked on the stand-in. Nothing was measured on Amazon S3.

## Startup tests, connections and credentials

The startup tests send about 40 requests under `probes/`. Of 16 concurrent writes with one condition, at most one may succeed. GetObject must return the ETag of the write, and ListObjectsV2 must list the key. Key order, `Range` and `NoSuchKey` are also checked on every later reply. `copy`, `verify --all` and the servers' sweeps are the users of `delimiter`.

The store's addresses are cached for 5 s, and stay in use while a new lookup is slow or fails. A step of over a second in the `Date` header counts once 8 replies in a row agree on it. The machine's role is refreshed in the background, and requests keep using the current credential while its service is slow or throttled.

A server has at most 2,144 calls in flight, besides their hedges. It keeps 32 idle connections, and closes any others after 2 to 4 s. Each of its two [leases](../crates/pagefill-protocol/README.md#groups) has a connection of its own, which stays open when the store accepts no new ones.

Each server keeps 8 connections in use, so that a failover's first reads need no handshake. It measures whether the store closes a connection within 30 idle seconds. If so, as on S3, that costs 2 HEAD requests a second; otherwise 0.3.

The figures above for 20 servers and 1,800 reads a second come from this command. With 200 servers, the p99 of misses is 2.6 times idle, in simulation.

```sh
cargo run --release -p pagefill-store --example fill_contention -- --servers 20 --standbys 9 \
  --total-mb-per-s 400 --prefix-reads-per-s 1800 --queue-depth 8 --read-bytes 1000000 --misses-per-s 200
```
