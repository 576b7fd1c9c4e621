# Recovering from an overloaded store

## Problem

A fleet of 600 servers lost a rack every 28 s ([rack-loss.md](rack-loss.md#the-final-figures)). One of the store's 20 links got a standing queue of 1.7 s, shards ran out of descriptors, about 200 tenants a second left live servers, and restarting servers exited again and again. Two minutes later it had not recovered. The load had stopped being the cause: each reaction to the slow store added load to it.

**Why our checks missed it.** The simulation's store faults hit one host or all requests, for at most 20 s, and it checked only that tenants answered afterwards. A needless move or a failed start was no violation. The network model's tenants were long-lived, so their windows always had time to adapt. No test counted connections.

## Reproductions

| Tool | Command | Shows |
|---|---|---|
| Simulation | `pagefill-sim run --profile store-overload --count 60` | Moves and exits, with a quarter to all of the prefixes delayed by up to 60 s or throttled |
| Network model | `cargo test -p pagefill-store --test scheduling`, and `fill_contention` below | Queues, hedges and requests in flight |
| Real processes | `pagefill-bench overload` | Descriptors, and the time to recovery |

Before the changes, 26 of the 60 schedules failed: a tenant moved in 10, a server gave up all its tenants in 8, and a start failed in 8. Afterwards all pass, and every tenant answers within 2.1 s of the overload's end.

## The feedback loops

| Loop | Change | By itself |
|---|---|---|
| A commit that had waited 7 s moved its tenant to any peer with a lease. The peer met the same slow prefix, and also needed a seal, a fill and a standby | The peer's test write to that prefix must succeed, and the owner's fail, three times in a row. A peer that has just seen throttling or a queue declines | The 10 schedules with a move |
| A server was cut off if its lease had lapsed, half of its peers had one, and a read took over 500 ms. With a queue near the lease's length, that happens by chance | Also, no read at all may have succeeded for 3 s; 15 s if the store throttles | The 8 schedules with a server that gave up |
| A start failed after 10 s, and the next one opened 48 connections again | A start waits for a store that is slow or throttles, with one request in flight at first. A prompt refusal still ends it | The 8 schedules with a failed start |
| Up to 512 idle connections stayed open for an hour. After opening 360 tenants, 24 servers held 7,400 | Two pools: 32 connections that stay, and others that close after 2 s | About 900 at the same point |
| A lease needed a new connection exactly when the store accepted none. Every read without a lease then went to the store too | The lease has its own connection and budgets, and its backoff does not grow | Not measured by itself |
| Every late read was hedged, so the whole budget of every server went into the one slow link | A tenant's last latency is kept for 10 s, and "late" is twice that | 1.2 requests for a read behind a queue of 1.7 s, then under 1.05 |
| A tenant had 256 reads in flight whatever their latency. Once a queue exceeded the timeout, every reply was to an abandoned request | The limit falls with the square of the latency above 500 ms. A timeout counts as a latency | 128 tenants that retry 2 MB queries on 17 MB/s: all 512 queries of the last 30 s failed without either part, and none with both |
| Each join made 32 members list all records, and every member did so every 5 s. At about 140 kB for 600 records, that is 134 MB for a returning rack and 17 MB/s, on one prefix | A join reads one record. An unchanged membership is listed every 5 s for each 100 members | Computed: 2.8 MB/s. Not run with 600 servers |
| A new tenant's window started at an equal share of the server's | See [below](#the-standing-queue) | |

The first three are attributed by the kind of failure; they landed together (`60e25ca`). The client's parts (`cc6bca1`) were each turned off against their tests.

A single short idle timeout was rejected, because keeping eight connections open would then cost 2 requests a second on every store. A low bound on idle connections had already failed in the gateways, by using up local ports.

### With real processes

`pagefill-bench overload --templates 20MB --servers 20 --racks 5 --tenants 300 --rate-scale 0.2 --miss-rate 100 --restarted-servers 4 --recovery-duration 25s --request-timeout 15s`, with 8 cores of a quiet machine for each case, one run each. Before is `f08a4b4` and after is `36832ba`, which has other changes too. No server gave up its tenants in any of these runs.

| Case | Build | Failed requests | Recovery | Failed starts | Descriptors: first, most, last | Longest queue |
|---|---|---|---|---|---|---|
| `--total-mb-per-s 127 --store-arg=--link-shares=48,48,48,48,48,8` | Before | 0 | None: p99 1,212 ms and rising | 0 | 5,691; 5,691; 4,778 | 1,124 ms at the end |
| | After | 0 | At once: p99 149 ms | 0 | 856; 1,178; 893 | 280 ms; 61 at the end |
| An eighth of the prefixes and `probes/` stall for 20 s; `--descriptor-limit 1800` | Before | 142 | At once | 4 | 6,210; 6,210; 3,351 | |
| | After | 147 | At once | 0 | 887; 1,990; 804 | |
| Every request takes 1.7 s more for 20 s; the same limit | Before | 2 | 1 s | 0 | 6,173; 6,173; 4,463 | |
| | After | **454** | **10 s** | 0 | 898; 2,084; 823 | |

In the first case 31 tenants left a live server before and 16 after. The benchmark does not tell those from planned moves to the restarted rack.

**The last case is worse.** The limit is lowered after the setup and closes nothing, so the old build kept over 4,400 connections throughout and the new one had 1,800. That probably explains it, but no run gave both the same. It does show that a server has no limit that falls as a whole: requests on connections that the store has not accepted still wait for a hedge or their timeout.

On a machine whose CPUs were oversubscribed five times, with 360 tenants, the old build did not recover from either of the last two cases in 30 s: 266 and 119 tenants left live servers, which gave up 39 and 15 times. With the first version of these changes 1 and 4 tenants left and no server gave up, but only the stall ended within 30 s.

## The standing queue

The model had never shown one, until its tenants were as short as a standby's load. With M = `fill_contention --virtual-time --queue-depth 8 --read-bytes 1000000 --misses-per-s 200 --seconds 20 --idle-seconds 10`:

| Case | Arguments |
|---|---|
| Short | M `--servers 60 --total-mb-per-s 300 --links 6 --slowest-link-factor 0.3 --tenant-mb 1.5 --tenants 2` |
| Rack | M `--servers 10 --total-mb-per-s 400 --links 6 --link-ratio 2 --tenants 6 --tenant-mb 10` |
| Uneven | M `--servers 100 --total-mb-per-s 300 --links 5 --link-ratio 2 --tenant-mb 20 --standbys 9 --tenants 5` |

Cells are miss p99 over idle for seeds 1 and 2. Rack's 1.5 is what 24 real machines gave. The variants were throwaway edits, and the constants were chosen on these cases.

| Variant | Short | Rack | Uneven | Note |
|---|---|---|---|---|
| Before | 14.7, 11.7 | 1.57, 1.48 | 1.31, 1.29 | A queue of about 1 s in Short |
| The baseline is never discarded as too low | 14.9, 11.7 | 1.57, 1.48 | 1.31, 1.29 | My first guess, a ratchet of the baseline, was wrong |
| Queued samples stay out of the baseline | 10.7, 9.3 | 1.57, 1.48 | 1.22, 1.29 | |
| Inflation is clipped at 2, not 0.8 | 4.2, 5.0 | 1.39, 1.42 | 1.33, 1.27 | |
| The ramp ends at 0.12, not 0.22 | 3.3, 3.8 | 1.32, 1.36 | 1.24, 1.21 | |
| A tenant starts at a quarter of an equal share | 2.05, 2.26 | 1.39, 1.35 | 1.26, 1.23 | |
| **A tenant starts at the server's initial window** | 1.70, 1.81 | 1.32, 1.35 | 1.25, 1.23 | Kept. The rows below include it |
| Tenant windows take delay up to 0.3 themselves, and the ramp ends at 0.15 | 1.13, 1.13 | 1.23, 1.24 | 1.15, 1.19 | Two tenants on one link got 2.5 and 79.5 MB/s |
| **At most 0.07 of the server's mean delay is left to its window** | 1.41, 1.33 | 1.25, 1.26 | 1.18, 1.22 | Kept |
| The same, and the server's ramp ends at 0.15 | 1.23, 1.24 | 1.20, 1.25 | 1.19, 1.19 | The fill was slow to return after a scan |

Link use hardly changed: 42% in Short, where the loads collect on the slow link, 75% in Rack and 87% in Uneven. With 24 servers on six equal links it is 1.16 to 1.18 at 92%. The costs:

- Smaller windows send 15 to 20% more requests in Rack and Uneven, and 75% more in Short.
- After the store's latency rises by 100 ms, a lone fill uses 45 to 76% of its link in the next 20 s, against 67 to 84%.
- A tenant that reads in serial steps would start small at each: 2.2 MB/s among 600 servers. Its window is therefore kept for 1 s, which gives over 8.

## One read limit for the bucket

`failover_burst --servers 100 --lost-tenants-per-server 4 --loss-count 10 --reads-per-s N`: 400 first requests of two serial reads. Cells are median / p99 in ms, and requests for each. S3's 5,500 a second for 2,000 tenants is the last row.

| Reads a second | Before | No immediate hedge in a failover for 10 minutes after a throttled reply |
|---|---|---|
| Unlimited | 95 / 139, 4.0 | The same |
| 8,000 | 101 / 232, 4.2 | 107 / 207, 2.8 |
| 4,000 | 177 / 311, 4.0 | 116 / 243, 2.3 |
| 2,200 | 256 / 518, 4.6 | 209 / 421, 3.2 |
| 1,100 | 507 / 836, 6.2 | 466 / 811, 5.0 |

The limit alone needs 730 ms for the last row. The first loss that a server sees is still hedged, since a throttled reply comes too late for it.

With real processes, `pagefill-bench failover --templates 20MB --lost-servers 4 --survivors 20 --racks 5 --tenants 140 --other-tenants 100 --rate-scale 0 --samples 1 --warm-up 12s`: 155 cold reads, one run each, on the builds above.

| Further arguments | Before | After |
|---|---|---|
| None | 126 / 164, 4.3 | 118 / 155, 4.2 |
| `--store-arg=--bucket-reads-per-s=5500` | 134 / 173, 4.3 | 119 / 150, 2.5 |
| `--store-arg=--bucket-reads-per-s=800` | No result in 170 s | No result in 170 s |
| `--miss-rate 200 --duration 12s --total-mb-per-s 120 --store-arg=--link-shares=2,2,3,3,4,4`: miss p99 before and after the loss; median link use | 80, 176 (2.2x); 85% | 81, 154 (1.9x); 81% |

**The model's 1.25 did not carry over to real processes,** and I did not find why. The limit of 800 also applies to the setup, which needs tens of thousands of reads; I did not see where those runs stood.

## What a first answer's requests are

A failover of 64 tenants under the ordinary mix, with `--log info,pagefill_store::request=trace`. These are the calls that began in the first 300 ms, before hedges, in one run of each:

| Calls | First request: cold read | Hot read |
|---|---|---|
| Single page reads, each sent twice | 145 | 39 |
| Rounds of more than six page reads: the cold lists and joins of the lost tenants' other traffic | 127 | 277 |
| Seals, with their manifest and log reads, for the writes of that traffic | 33 | 19 |
| Fills, standby loads and other background | 8 | 19 |

So the fleet's 7.8 and 2.6 are probably not overhead of the first request; the fleet itself was not traced. A cold read is two calls and four requests, and a hot read none. The rest is other requests of the same tenants, which a complete owner had answered without the store, and which the campaign's subtraction of the earlier rate therefore leaves in. The only part that could go is the second copy of each read, which buys 17 ms. Nothing was removed.

## Revocations of ended processes

A frozen process may return at any time, and must then find its revocations.

| Option | Verdict |
|---|---|
| One tombstone for each ended process | Still unbounded |
| A token that the process must find in its listing, deleted before its revocations | Needs no clock, but a late copy of the token's write would revive it, and a live process could lose it |
| Revoke all groups after a long lapse | A revocation may concern a group that the process has not heard of yet |
| **Delete after 14 days; a process exits after 7 days without a lease** | Chosen. It rests on the clock assumption of the leases, with a week of margin |

## What I got wrong

- **A limit of two requests for a slow tenant.** With 6 s for every request, a log probe could not finish, and a test of the log failed on main. Sixteen for every tenant brought the collapse back. Now 16 may be in flight within 64 KiB.
- **Failing a queued miss after 10 s.** Queries that need 15 s of a full link then all failed, which is the same collapse. It is 30 s.
- **Postponing hedges after a timeout.** A connection that the store has not accepted is dead, and there a hedge is the remedy. Only a reply postpones them now.
- **A single record replaced those of the same node id.** A refused duplicate then displaced the running server among its peers.
- My first runs counted 777 idle connections of the benchmark's own client against the descriptor limit.

## Left open

- All leases are listed under one prefix, so one slow link still ends them all. Reads then go to the store.
- A server that alone is slow, but still answered, keeps its tenants unless their commits stall.
- **Recovery under a tight limit on the bucket is slow.** `overload` with 1,500 reads a second and 80% of requests throttled for 20 s gave no result in 170 s on either build. With 900 a second, near the traffic's own demand, most requests still failed 30 s after the throttling, both before and with the first version of these changes. That version had no early retry of the lease, and the machine was oversubscribed. One later run of `e93a758c` did recover: 8 servers with 200 tenants of 10 MB, a limit of 300 reads a second, and a demand of about 320 reads and writes. 80% of the requests were throttled for 20 s. In the next 5 s, 20% failed, the last one failed within 25 s, and p99 was under 1 s after 30 s. No tenant moved.
- None of this has run with 600 servers.

## The resulting rules

| Situation | What a server does |
|---|---|
| Six replies in a row take 1.4 times the usual latency | Limits the bytes in flight of each tenant that misses over 192 kB a second. At twice the usual latency it also hedges no miss at once |
| A tenant's replies take over 250 ms | Sends its requests once. It hedges only one that takes twice as long as the last |
| They take over 500 ms | Lowers its limit of 256 misses in flight with the square of the latency: to 64 at 1 s, and 7 at 3 s, or 16 within 64 KiB. A miss that has queued for 30 s fails |
| A tenant's requests get no reply | Fails them after 10 s. Other tenants' reads and commits are not delayed, except that a scan can take one more round trip. Their fills and compactions can wait |
| The store throttles | Hedges nothing at once for 2 s, and after repeated throttling nothing at once in a failover for up to 10 minutes. The bucket lease is retried sooner than any other request |
| It throttles several tenants | Those throttled in the last 10 s share a limit on requests in flight, which halves with every four, and take turns to retry. Other tenants are exempt. Time in that queue counts toward a timeout only after 24 throttled replies in a row |
| It throttles under 5% of reads | Keeps one background read in flight, or its part of 100 in a larger cluster |
| The link of a server, `import`, `restore` or `copy` is slow | Goes on while a download's bytes arrive, and while uploads together move 1 MB/s |
| The store is slow or throttles at start | Waits, with a warning every 10 s. `/health` does not answer meanwhile |
| No read has succeeded for 3 s, or 15 s under throttling, while most peers hold their leases | Passes its tenants on |
| A commit has waited 5 s | Passes that tenant on only if a peer's test writes to its prefix succeed three times, and its own fail. They go to `log/` and, during a large commit's upload, also to `layers/`. [So they do](bugs/261-write-probe-misses-layers-prefix.md) while writes wait for a compaction |

`pagefill-bench overload` measures the recovery. With 24 servers on one machine, it was immediate after 20 s of stalled prefixes, and took 10 s after 20 s in which every request was 1.7 s slower and the store ran out of descriptors. 120 servers also [recovered from repeated rack losses](hot-key-figures.md#repeated-losses-on-one-machine) under a bucket-wide limit of about two reads a second for each tenant. Lower limits have not been tried there.
