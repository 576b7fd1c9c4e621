# Reloading standbys after a rack loss

## Problem

With a rack lost every 24 s, 4%, 20% and 31% of the lost tenants had no loaded standby 12 s before the second, third and fourth loss, against 5 to 9% for `5647c01`, and the p99 of hot reads rose to 650 ms ([rack-loss.md](rack-loss.md#the-final-figures)). There were three suspects, never separated: a standby's download had grown from 1.2 to 4.5 MB, a server had at most 8 MiB of it in flight, and fills and moves used the same links.

Our checks missed it because nothing timed the reload. The campaign counted missing standbys once before each loss, and every test has a store with bandwidth to spare.

## Method

`pagefill-bench campaign --standby-poll-interval 500ms` lists the tenants after each loss. A tenant counts until its standby **has the hot pages**, so that a hot read needs no store request, and until it has its whole **working set**. A time is the first listing after the last one that lacked it, so it is up to 0.5 s late.

Twelve servers in six racks hold 240 tenants of 200 MB in six schemas, with 28 MB/s of egress: 0.7 MB/s for each of 40 lost tenants. Eight loopback addresses are the hosts:

```sh
pagefill-bench campaign --host 127.0.0.N --store-hosts 127.0.0.7 --client-hosts 127.0.0.8 \
    --server-hosts 127.0.0.1,127.0.0.2,127.0.0.3,127.0.0.4,127.0.0.5,127.0.0.6 --servers-per-host 2 \
    --tenants 240 --total-mb-per-s 28 --aging-writes 300 --hot-keys 1 --hottest-write-rate 1 \
    --miss-rate 10 --setup-concurrency 128 --standby-poll-interval 500ms --serve-arg=--worker-threads=2 \
    --losses crash:65-75:hot-read,silent:89-99:hot-read,crash:113-123:hot-read,silent:137-157:hot-read
```

The first three racks return after 10 s, and the fills are then paused. The fourth loss is followed for 20 s with the fills running. A throwaway patch made the stand-in's links 30 times faster until 13 s before the first loss; without it, start the losses 100 s later. Six such clusters ran at once on an otherwise idle machine of 32 cores, at about half of its CPU. Each variant ran once unless stated.

**The benchmarks do not cap or delay the links between servers.** On a real server, peer and store traffic share one link.

## The roofline

Each lost tenant means two new standbys: its own, and one for a tenant whose standby was in the rack. Returned racks are empty, so later losses take more; the fourth needs about 100 standbys.

| Source of the working set | Bytes for a standby | Limit | 80 standbys | 100 |
|---|---|---|---|---|
| The bucket | 4.5 MB | 28 MB/s | 12.9 s | 16.1 s |
| The bucket, for the manifest, boot pack and log tail only | 0.2 to 0.6 MB | 28 MB/s | about 1.1 s | 1.4 s |
| The owner, for the rest | 5 MB, uncompressed | 125 MB/s for each of 10 servers | 0.3 s | 0.4 s |

With 70 tenants on each of 24 servers the last row is 1.1 s, and on each of 600 it is 0.3 s. Before any byte moves, a silent peer is given 1.5 s or more, and an idle one is pinged only every 3 s. That puts about 2 s under a crash and 4 s under a silent failure.

So no order of priorities could have solved it. With all of the egress, standbys from the bucket need 13 to 16 s of the 24, and the lost tenants' fills would get nothing meanwhile.

## Each change by itself

Seconds until a standby has it, as median / p90 of the 76 to 116 affected tenants. "Left" is how many lacked the working set 19 s after the fourth loss.

| Build | Stage | Loss 1, crash | 2, silent | 3, crash | 4, silent | Left |
|---|---|---|---|---|---|---|
| `7bc43ec` | Both | 14.0 / 18.6 | 16.6 / 22.1 | 17.6 / 22.1 | over 19 | 83 |
| With no moves (`--rebalance-interval 0s`) | Both | 13.6 / 17.6 | 16.2 / 20.2 | 16.6 / over 23 | over 19 | 95 |
| With no fills (`--fill-mb-per-s 0.01`) | Both | 10.6 / 14.1 | 17.2 / 21.3 | 13.1 / 17.1 | 13.7 / 19.2 | 7 |
| Hot pages first | Hot pages | 2.6 / 3.7 | 4.8 / 5.2 | 2.6 / 4.6 | 5.3 / 5.3 | |
| | Working set | 14.6 / 18.1 | 17.1 / 21.7 | 18.6 / over 23 | over 19 | 101 |
| From the owner | Both | 3.2 / 3.6 | 5.6 / 6.1 | 3.3 / 4.6 | 5.2 / 5.6 | 0 |
| Both changes (`f29e0e2`) | Hot pages | 3.2 / 4.1 | 5.2 / 5.2 | 4.2 / see below | 4.3 / 4.6 | |
| | Working set | 3.8 / 4.1 | 5.6 / 5.6 | 4.2 / see below | 4.6 / 5.1 | 0 |

The rows for one change are `f29e0e2` with the other switched off.

- **Bytes were the main cause, and fills the second.** "No fills" is the best that a fleet-wide priority for standbys could reach, and it lies at the roofline of the bucket. With fills running, almost no standby finished within 19 s, although a server gives them four fifths of its window. Its standbys share that equally, so they all finish late.
- **Moves were no cause here.** A returned server asks for its first tenant after 30 to 45 s, and the run of `7bc43ec` had only 8 moves. The longer campaigns had more.
- **Hot pages waited for the hints.** The owner sent them only to a standby that had loaded everything else, although they never came from the store. It needs only to be at the end of the log.
- **The owner has the same working set.** Indexes and hints are checksummed blocks of an immutable layer, and interior pages use the proof that hot pages already had. After the fills were paused the store was idle, where it had stayed saturated for about 8 s more.

With the second change the first gains nothing measurable at 200 MB. It stays for the fallback to the bucket, where it is worth 12 s, and for large tenants, whose 600 MB take seconds on any link.

The first hot read of a lost tenant shows little here. A loss came 24 s after the last, when even `7bc43ec` had just finished: at most 2 of about 55 took over 100 ms in any run. So this setup reproduces the slow reload, and not the fleet's p99, whose egress was divided among shards and also carried a hot tenant's misses.

### With every change, on a busy machine

`b1d1318` ran on 6 cores beside other work, at a load average of 90 to 300, so these times mostly show the load.

| Run | Hot pages, median / p90 | Working set, median / p90 / longest |
|---|---|---|
| Four losses | 4.1 to 5.7 / 5.1 to 6.6 | 4.8 to 8.0 / 5.1 to 8.5 / 5.6 to 16 |
| Three runs of one crash, one of them without `9392ebb` | 2.6 to 3.7 / 3.7 to 4.5 | 2.6 to 4.1 / 4.1 to 5.3 / 5.6 to 14 |
| One crash, starved of CPU (misses of 0.8 s at the median) | 8.9 / 12.4 | 14.3 / 14.9 / 14.9 |

In an earlier starved run, at a load average of 300, 84 and 142 tenants lacked the working set at the end of the third and fourth losses, and 279 requests failed. Two reads in flight make the load depend on the time of a call, and so on the CPU. A larger limit was not tried.

In most runs one or two tenants of 80 got the last of their working set only after 11 to 16 s, when the fills had been paused. They had their hot pages. It was not traced; the likely cause is a read that the owner could not supply, behind the fills.

### What the benchmark would have hidden

Its owners are incomplete, with paused fills, so they all have indexes and hints. A real owner is complete, and never downloaded those of a new snapshot. The gain would have vanished at a tenant's next snapshot or restart. A complete owner with a standby now keeps them, for up to 2% more disk and one more read of them for each snapshot. The indexes of change files still come from the bucket in that case.

### Limits on the peer link

In the 12 s after a crash the owners sent 550 to 580 MB for 77 new standbys, or about 7 MB each, with the hot pages of ordinary traffic (`pagefill_working_set_sent_bytes_total`).

That counter showed older waste. A hot page was sent again whenever it entered a new generation of the hot set, so a tenant whose requests span more than a generation sent all that it read. Sending only its number (`9392ebb`) took the traffic with no loss in progress from 15 MB/s to 3 to 4, for 240 tenants.

A standby pulls, so the receiver bounds its own queue: two reads of 256 KiB for the whole server. That fills 1 Gbit/s at a round trip of 2 ms and delays other messages by 4 ms at most. Behind a fill's queue of 10 ms it gives about 45 MB/s, or 3 s for 28 standbys. These are calculations; nothing was measured on a real link. One failed call sends the rest of that round to the bucket, so a stalled owner holds a read for 2 s once.

## Moves

The target of a move replaced the standby as soon as the move was planned. In the run of `f29e0e2`, 32 moves began during the third loss's interval, and 6 tenants had no standby at its last listing. For a tenant of 30 GB that gap would last as long as 600 MB take.

The target now loads the working set first, as no member of the group (`2f854cd`). In virtual time, with reads of 500 ms on the target, the gap fell from 1.6 s to less than one read. The first version still left 600 ms, because a follower noticed that it had become the standby only at its next tick. What remains is two updates, during which the status names no standby although the target has the pages: a campaign with 24 moves showed up to 4 such tenants in a listing.

Two delays were removed with no measurement, as they grow with the cluster and are 0.1 s among 12 servers. The replacement of a failed standby waited for a random share of 10 ms for each member twice, before the group change and again before the load: up to 6 s too long among 600. And the source of a move, which stays as the standby, waited as long for its first update.

## Not built

| Option | Why not |
|---|---|
| A fleet-wide pause of fills until standbys have loaded | Its bound is the "no fills" row, 11 to 17 s, and it needs a signal between servers |
| Fewer bytes: hints last across all tenants, or none | The hints are why a cold read takes one round trip, and their bytes no longer touch the store |
| Keeping standbys off a returned rack | It should hold its share, and each of its servers limits its own reads |
| The log's tail and the boot pack from the owner too | They are what remains. After a silent loss all 100 opens come within a second, and the store's queue is 300 to 500 ms for 1 to 2 s, before and after these changes. A larger cluster spreads them over 10 ms for each member. A record's bytes are not kept by the owner, so this needs a transfer of the log's state |

## Slow writes when a rack returned

Among 600 servers, writes between losses had a p99 of 2.1 s, and the manual blamed the moves to the returned rack. With 18 servers and 127 moves of small tenants, 3,181 writes between losses took at most 155 ms. The samples of the large run then showed that moves cannot be the cause:

- 3 to 5% of writes took 2.0 to 3.1 s, from 2 s after each return, for about 10 s. Reads were unaffected.
- After the first return, the first move to that rack came 31 s later.

One tenant in 20 shares a shard of the store with `nodes/`. A return put 960 full listings of 140 kB or more on that shard, beside 120 periodic ones a second and 17,100 checks of a sender, and servers logged `SlowDown` for that prefix when the fleet started. So the likely cause is a queue on that shard's link. It was not reproduced. A join now reads one record, and a stable membership is listed less often.

My first guess was a handover that meets an unsettled epoch and waits for a revocation, which also takes 2.2 s. The old group's members are alive in a move, so their promises fence it.

## Moves for lack of disk space

A server counted the missing pages of paused fills as space that it needed. The benchmark pauses every fill because the disks cannot hold them, so servers with 16 GB free gave tenants away, and each new owner began to fill. A paused fill now needs no space (`6f9203c`). It counts again when it is resumed.

## One tenant's fill at 10 Gbit/s

A fill of 1 GB took 5.1 s and a restore 2.2 s. Sampling the store's bytes, the present pages and the window four times a second showed three limits. All runs were on the busy machine, to tmpfs.

| Limit | Evidence |
|---|---|
| **The start: 1.3 to 1.5 s** | The first 0.45 s are the open and the pause for first requests. The working set and the window's ramp from 1 MB take the rest. A restore has neither |
| **The writes** | With a window of 40 to 80 MB the download waited for the file, which took 310 to 490 MB/s. Each reader put its pages into the staging map and flushed everybody's, so the map's upkeep and the freeing of pages ran under the locks |
| **The window, on a busy machine** | In other runs it stopped at 10 to 20 MB, or 300 MB of file a second, and some fills took 9 to 22 s with the same CPU time. The controller cannot tell a late thread from a queue on the link. The 200 MB/s were measured on shared hosts, so this is their likely cause |

The fill now writes its pages without staging them (`b1d1318`). In 11 alternating runs of each, the median fell from 5.3 to 4.5 s and the CPU time from 5.5 to 5.2 s, with ranges of 3.2 to 14 and 3.0 to 22 s. That is within the noise. The best trace reached 700 MB of file a second after its ramp, and took 3.0 s beside a restore's 2.0. Allocating the file first, as a restore does, showed no gain in 6 runs.

At 1 Gbit/s the fill used 76% of the link, so the target of 80% is still **missed** for 1 GB. It moves 11 MB in its first 1.1 s and 92% of the link afterwards, so by calculation a tenant of 1.5 GB or more meets it.


## Owners that are still loading

Among 600 servers, 21 to 47% of the lost tenants had no loaded standby. An owner that opened from the bucket lacked its working set, so its standby downloaded the same bytes at the same time, while the egress was the limit and fills took most of it. The owner now answers that it is loading, and the standby waits for up to 60 s (`2a13ee90`). A standby's first reads, one for each MiB of its budget, also go before others' later ones: the indexes and interior pages come first, and the sketches are most of the bytes. Neither change was timed by itself.

A status gave zero bytes for every standby that had not finished loading, as it did on `e4f45971`. So the standbys "without bytes" in one benchmark were unloaded ones; why they were was not traced. It now gives their bytes so far.

## Under CPU pressure

A first load waited in the queue for spare CPU at every step: the open, each batch of hot pages, and twice for each read ([bug 366](bugs/366-standbys-load-slowly.md)). That queue passes 50 waiters a second. A first load now has a rate instead: 32 MB/s under pressure and 100 MB/s otherwise, with eight reads in flight, since a call between stalling servers takes tens of ms. Routine updates still queue, before they take a permit. After a failover the loads start within a third of the earlier spread, which is 2 s among 600 servers; that was not timed.

| `new_standbys_load_slowly_under_cpu_pressure.py` | Lost tenants with a loaded standby, of 66 |
|---|---|
| `0059abb1`, two runs | 9 and 5 after 21 s |
| With the rate, one run of a dev build | All after 8 s |
| The same, without fills | All after 5 s |

An owner that had no loaded standby needs the store. A server gave such reads four fifths of its window, but its fills kept that window's target low. In the minute after a failure they now wait while the server loads any working set. In virtual time, 40 servers share 140 MB/s, and ten of them load 45 working sets of 8 MB, up to eight on one:

| The loading servers' fills | Median; longest, in s |
|---|---|
| Continue | 9.4; 18.9 |
| **Wait** | 8.1; 12.8 |

The link could carry them in 2.6 s. The other servers' fills shrink only as fast as their windows follow the higher target. Stopping them needs a signal that is faster than the partners' pings, and a still higher target would delay misses.
