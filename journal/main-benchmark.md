# A main benchmark whose inputs do not decide its result

## Problem
The published first answer was 33 / 209 ms (median / p99), with 98.6% within 200 ms. That benchmark repeated four keys in nine requests of ten, used tenants of 200 MB on nearly idle servers, and sent only to servers that would survive. [Its figures](hot-key-figures.md) measured those choices. On the same release, the new benchmark gives 187 ms at the median, 52% within 200 ms and 8% failed; its tables are [below](#the-figures-of-0fdca77), and [docs/performance.md](../docs/performance.md#losing-a-rack) has the current ones.

## Owners that cannot be complete
A real owner has the whole file, and the 768 tenants add up to 1.5 TB. An owner whose fill is paused misses on most Zipf draws, which would saturate the store before the fault.

| Option | Verdict |
|---|---|
| Share complete files by reflinks | Neither ext4 nor tmpfs has them, and the benchmark would have to know the local format |
| Exempt the old owner's reads from the store's latency | It softens the store, and changes the baselines that the servers learn |
| Small complete tenants on the survivors, and real sizes only in the doomed rack | It needs control of placement, which a fleet of 600 does not give |
| Preload every request that will be sent | As many store bytes, only earlier |
| **Repeat a finite history of Zipf draws, and draw anew once the owner is lost** | Chosen. Before a fault the store sent 7 MB/s at the median, of 84 allowed |

The history is also all that a standby can learn from, so its length bounds the hit rate: 50 draws gave 12%. That understates what a day of traffic could teach a standby that admits pages by frequency. Such a design should be measured with a larger `--history` too. The setup costs about 1.6 s for each 1,000 requests.

## Other choices
| Question | Choice and reason |
|---|---|
| Zipf over tenants | The first of 768 would get 13% of all traffic, which is twice a server's share. Shares are capped at half of that share; 5 tenants reach the cap |
| Cores | 8 racks of 3 cores give 4 to 7 lost tenants for each surviving core. Fewer racks give more samples, but queue the failovers for CPU as no real fleet would |
| Losses for each cluster | Four. A returned rack is empty and rebalancing is off, so the losses took 90, 116, 129 and 151 tenants. Their medians were 156, 131, 195 and 167 ms, with no trend |
| Durability and faults | Half of the tenants have each level, and faults alternate, so one run covers all four cases. Each has only about 300 samples in three runs; `--rounds` adds more |
| Clients | One for each tenant. A shared one would learn of a crash from 4,000 requests a second |
| Round trips | From the store's trace, not the servers' logs, so any build can be measured. Concurrent requests of a tenant would be counted too, so the quieter three quarters hold theirs back until the first answer; their latency still counts from the intended time |
| Checking | Foreign keys are invertible permutations with uneven fan-out, so lists and joins are computed without a copy. An audit log shows a lost write that a later one has overwritten, and a write applied twice |
| 30 GB | Only `mail`, whose rows are large: 369 s to generate beside 22 other templates, and 80 s to import. `tracker` took 290 s for 6 GB. Its indexes are a smaller share than those of 30 GB of small rows would be |

## What failed
**The first full run never finished its setup.** It loaded the histories with 384 requests in flight for the whole cluster, and had not finished after seven minutes. A smaller run showed why: the closed loop collected at the slowest owner, requests passed the 5 s timeout, and 959 attempts were repeated for 2,010 requests. With a loop for each owner, and half the history, it takes 32 to 41 s. [rack-loss.md](rack-loss.md#what-stalled-the-rehearsals) had already recorded this mistake. That diagnosis showed the held-out schema's setup times; no product code changed for them.

**`saturation` understates the capacity.** Its closed loop found 175 requests a second, and the servers then answered 251 under overload, so the manual gives absolute rates. I blamed the same mistake and gave each owner its own loop. That was not the cause, or not the only one: on a busy machine, goodput at twice the capacity was still 141% of it. Reads that are also sent to a slow owner's standby may waste CPU at moderate load; that is not tested. Compare goodput with the largest of a run's figures, not with 100%.

**The small preset needs its cores.** On a machine with a load average near 200, two thirds of its first requests timed out.

## What the first figures show
- I expected busy servers to cost most. At 8% CPU, with a tenth of the traffic, requests whose entry server survived still took 143 / 410 ms, against 161 / 783. A join needs 3.2 round trips and a write 2.7 whatever the load.
- Traffic that uses half of the CPU is 5.5 requests a second for the mean tenant. At 85 kB each, the lost tenants' misses alone need two thirds of their 0.7 MB/s, before ORM pages and fills. The egress queue reached 0.3 s in the first second at the median, and an ORM page took 2.7 s, against 0.7 s at the low rate.
- **A build that halves the CPU of a request gets twice the traffic from the calibration, and the same egress.** Compare builds at one `--rate`: 4210 for 768 tenants, or 2807 for 512.
- After a crash, a request to the lost entry server takes about 670 ms, and about 480 at the low rate. The probable cause is that Linux [frees a killed process's memory](benchmark-failover.md#a-crash-is-silent-at-first) before it closes its sockets.
- Tenant size hardly matters, and the schema does: the held-out one read 1.4 MB for each request of the mix, against 85 kB.

## Not measured
The outage lasts 3 s, so nothing shows the minutes of the fill. The lost tenants keep no transaction open across the fault. `campaign` shares this code, but has run only on loopback addresses, with 6 servers. Its `--steady-state` mode was removed with the old traffic.

## The figures of `0fdca77`
Times are in ms, as median / p99. There were 768 tenants, rounded to 200 MB, 500 MB, 1, 2.5, 6 or 30 GB, and standbys kept 2%. The servers, the mix, the losses and the store were those of [the manual](../docs/performance.md#conditions).

Each lost tenant's next request, from the fault to the checked answer. **The goal of 200 ms at p99 is not met.** The figures pool three runs of `rack-loss --preset full --rounds 1 --rate 4210`, with seeds 0 to 2. Before the 12 faults, the servers used 43 to 53% of their cores.

| The mix | Samples | Latency | Within 200 ms | Failed |
|---|---|---|---|---|
| **Every lost tenant** | 1,241 | **187 / failed** | **52%** | 8.1% |
| The worst run | 399 | 204 / failed | 49% | 8.5% |
| Crash: `bucket`; `replicated` | 286; 297 | 176; 163 at the median | 57%; 57% | 2.4%; 1.7% |
| Silent failure: `bucket`; `replicated` | 355; 303 | 197; 237 at the median | 50%; 47% | 12%; 15% |
| **The client's entry server survived** | 1,090 | **161 / 783** | **60%** | 0 |
| Each run of those | 343 to 386 | 157 / 1,035, 168 / 895, 161 / 659 | 57 to 62% | 0 |

The entry server is the one that the client tries first. If that crashed, a request takes about 670 ms at the median, and a write can get `OUTCOME_UNKNOWN`. If it fell silent, the request waits until the client's timeout.

| Entry server survived | Samples | Latency | Within 200 ms | Hits | Store round trips | Store requests | kB |
|---|---|---|---|---|---|---|---|
| Indexed read | 424 | 91 / 350 | 94% | 10% | 1.0 | 4.6 | 15 |
| List of 20 rows | 251 | 167 / 539 | 68% | 14% | 1.6 | 25 | 92 |
| Join | 196 | 283 / 1,462 | 21% | 14% | 3.3 | 55 | 200 |
| Write | 219 | 275 / 665 | 18% | 9% | 2.8 | 18 | 107 |
| Full-text search | 39 | 230 / 587 | 31% | 3% | 2.1 | 44 | 778 |
| Three reads in a transaction | 73 | 185 / 557 | 56% | 0% | 1.8 | 35 | 128 |
| ORM page of 15 statements | 74 | 2,692; a third fail | 1% | 3% | 8.9 | 65 | 502 |

A hit reads no page from the store. Store figures are [means](../tools/pagefill-bench/README.md#the-main-benchmark), and the p99 of under 100 samples is their maximum. Size matters little: the mix's median is 146 to 167 for each size from 200 MB to 30 GB.

| Variation, one run each | Samples | Within 200 ms | Entry server survived |
|---|---|---|---|
| `--long-tail`: long-tailed store latency, and handshakes of 20 ms | 412 | 45% | 196 / 1,194 |
| `--rate 421`: servers at 8% CPU | 411 | 62% | 143 / 410 |
| `--held-out`: the schema that is kept out of tuning | 83 | 35% | 389 / failed |
| The other tenants in that run, whose servers were at 57% CPU | 342 | 36% | 258 / 2,868 |

**The following seconds are slower.** The lost tenants' misses and fills saturate the store's egress, whose queue reaches 0.2 to 1.4 s. No tenant failed over from a live server, and all 92,161 acknowledged writes were read back.

| Median | Before the fault | The first second | The next two |
|---|---|---|---|
| Lost tenants' reads; writes | | 313; 579 | 1,297; 2,569, and 24% fail |
| Other tenants' reads; writes | 2.3; 46 | 6.6; 144 | 12; 633 |
| Other tenants' reads of missing pages | 58 | 171 | 708 |

### CPU for each request
One run of `cpu --duration 3s --postgres /usr/lib/postgresql/15/bin`. Three servers with one core each hold 200 `replicated` tenants of 5 MB. PostgreSQL 15 runs the same prepared statements on one such table, on the same cores, with two synchronous standbys for commits. CPU time is summed over all servers.

| | pagefill | PostgreSQL |
|---|---|---|
| Point read through `pagefill-client`, µs: on the owner; forwarded | 200; 220 | 39 |
| Point read through plain Hrana, µs: on the owner; forwarded | 179; 208 | |
| Commits for each second of CPU | 446, with 1.07 PUTs each | 4,540 |
