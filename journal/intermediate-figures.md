# Figures of builds between `0fdca77` and `0059abb1`

These left [the manual](../docs/performance.md) when later builds were measured. Times are in ms, as median / p99, and the method was the manual's.

## Losing a rack

Each lost tenant's next request, from the fault to the checked answer. **The goal of 200 ms at p99 is not met:** the p99 of `0d477fbe` is 582 ms, and 664 ms in the worst run. `e4f45971` is an earlier build, which was [faster than `0fdca77`](main-benchmark.md#the-figures-of-0fdca77). Each build's figures pool three runs with five faults each, under the [conditions](../docs/performance.md#conditions).

| The mix | Samples | Latency | Within 200 ms | `e4f45971`: samples | Latency | Within 200 ms |
|---|---|---|---|---|---|---|
| **Every lost tenant** | 1,101 | **148 / 582** | **74%** | 1,094 | 174 / 1,220 | 58% |
| Seed 0 | 355 | 140 / 396 | 83% | 335 | 193 / 982 | 54% |
| Seed 1, the worst run | 361 | 165 / 664 | 66% | 380 | 177 / failed | 59% |
| Seed 2 | 385 | 142 / 600 | 74% | 379 | 159 / 1,000 | 59% |
| Crash, `bucket` | 325 | 142 / 600 | 75% | 363 | 161 / failed | 63% |
| Crash, `replicated` | 335 | 157 / 582 | 64% | 317 | 217 / 1,220 | 45% |
| Silent failure, `bucket` | 216 | 148 / 359 | 83% | 221 | 163 / 582 | 64% |
| Silent failure, `replicated` | 225 | 150 / 358 | 78% | 193 | 163 / 579 | 61% |

One of these requests failed, a write, and six on `e4f45971`. Size matters little: the median is 135 to 154 for each size from 200 MB to 30 GB, though only 15 samples are of 30 GB. Load matters more: at 2,178 requests a second and 30% CPU, two runs of four faults of a slightly earlier build gave 131 / 288 and 133 / 278, with 90% and 96% within 200 ms.

| Every lost tenant | Samples | Latency | Within 200 ms | Hits | Store round trips | Store requests | kB | `e4f45971`: median; within 200 ms |
|---|---|---|---|---|---|---|---|---|
| Indexed read | 441 | 113 / 325 | 94% | 13% | 0.9 | 3.6 | 10 | 126; 75% |
| List of 20 rows | 248 | 149 / 397 | 83% | 18% | 0.9 | 16 | 39 | 160; 69% |
| Join | 204 | 176 / 583 | 65% | 13% | 1.3 | 39 | 89 | 201; 50% |
| Write | 208 | 231 / 726 | 31% | 11% | 2.3 | 14 | 29 | 282; 19% |
| Full-text search | 51 | 174 / 503 | 61% | 3% | 1.5 | 23 | 79 | 236; 32% |
| Three reads in a transaction | 78 | 157 / 334 | 83% | 0% | 1.1 | 21 | 51 | 185; 59% |
| ORM page of 15 statements | 92 | 422; one failed | 7% | 1% | 5.6 | 58 | 156 | 393; 4% |

A hit reads no page from the store. Store figures are [means](../tools/pagefill-bench/README.md#the-main-benchmark), and the p99 of under 100 samples is their maximum.

| The mix, in one run of four faults each | Samples | Latency | Within 200 ms |
|---|---|---|---|
| `--long-tail`: long-tailed store latency, and handshakes of 20 ms | 271 | 145 / 693 | 75% |
| `--held-out`: the schema that is kept out of tuning | 46 | 182 / 667 | 54% |
| The other tenants in that run | 223 | 159 / 535 | 71% |

The held-out schema reads 189 kB for a request of the mix. Its six joins took 3.5 round trips, and three of its nine ORM pages failed.

**The following seconds are worse, and more requests fail in them than on `e4f45971`.** After the first second, the store's egress queue is 2 ms at the median and 1,015 at most, against 194 and 408. No tenant failed over from a live server, and the read-back of 108,022 acknowledged writes found no wrong answer.

| Reads of the ongoing traffic | Before the fault | The first second | The next two |
|---|---|---|---|
| Lost tenants | | 116; 2.5% failed | 236; 15% failed |
| Lost tenants, `e4f45971` | | 153; 6.5% failed | 1,210; 1.6% failed |
| Other tenants | 2.0 / 17 | 6.3 / 263 | 24 / 2,030; 0.2% failed |
| Other tenants, `e4f45971` | 1.9 / 16; 2 of 149,404 failed | 5.5 / 282 | 7.7 / 1,310 |

## The standby's cache

Tenants of 200 MB, at each [`standby_cache_percent`](../docs/operations.md#the-standbys-cache). At this size, 2% is the minimum of 8 MiB. The first table is one run each of `rack-loss --tenants 90 --rate 250 --miss-rate 5 --history 100 --faults crash,silent,crash --outage 5s --standby-cache-percent N`, of `b744603` on a busy machine. It has 34 to 47 first requests of the mix whose entry server survived, too few for a p99.

| | 0% | 2% | 5% | 25% |
|---|---|---|---|---|
| First answer, median / p90 | None in 5 s | 130 / 279 | 107 / 249 | 66 / 179 |
| Within 200 ms | 0% | 76% | 83% | 93% |
| A standby's disk, of its tenant's size | 1.1% | 3.8% | 4.5% | 11% |
| MB sent to standbys in 5 s, for each lost tenant | 0 | 15 | 14 | 32 |

A lost tenant means two new standbys. At 0%, each miss reads a whole subtree, and the lost tenants saturate the store's egress.

The second is of `cargo run --example standby_cache -- --samples 15`, which counts in one process, after a history of 1,000 requests. Each cell has 120 samples: hits, store round trips and kB. It leaves out duplicates and a write's PUT.

| | 0% | 2% | 5% | 25% |
|---|---|---|---|---|
| Indexed read | 0%, 2.0, 925 | 21%, 0.8, 6 | 22%, 0.8, 6 | 44%, 0.6, 2 |
| List | 0%, 2.0, 2,764 | 15%, 0.9, 30 | 24%, 0.8, 26 | 63%, 0.4, 12 |
| Join | 0%, 4.5, 4,547 | 11%, 0.9, 69 | 18%, 0.8, 57 | 54%, 0.5, 18 |
| Write | 0%, 2.5, 1,044 | 12%, 0.9, 11 | 18%, 0.8, 10 | 37%, 0.6, 5 |
| ORM page | 0%, 8.1, 5,360 | 2%, 2.2, 103 | 2%, 2.2, 93 | 17%, 1.3, 34 |

## CPU for each request

Three servers with one core each hold `replicated` tenants of 5 MB. PostgreSQL 15 runs the same prepared statements on one such table, on the same cores. CPU time is summed over all servers. These runs were on busy machines, where one binary varies by 30% or more, and none was repeated on `e4ce23aa`.

[Reads](read-cpu.md) are of `cpu --tenants 30 --duration 2s --postgres DIRECTORY`. `e73ef20` was built without LTO, and precedes the fair scheduler and the client's idempotency keys.

| Point read, µs | `651feb7`, one run | `e73ef20`, two runs | `ba42c1b`, one run |
|---|---|---|---|
| Through `pagefill-client`, on the owner | 57 | 56, 55 | 158 |
| Through `pagefill-client`, forwarded | 109 | 131, 120 | 227 |
| Through plain Hrana, on the owner | 51 | 54, 55 | 152 |
| Through plain Hrana, forwarded | 109 | 113, 129 | 236 |
| PostgreSQL in the same run | 45 | 52, 27 | 52 |

[Commits](commit-cpu.md#second-round) are of `cpu --skip-reads --duration 12s` with 200 tenants, in three runs of `78a09e27` without LTO.

| | A client for each tenant | `--share-client` |
|---|---|---|
| Commits for each second of CPU | 374, 459, 511 | 513, 635, 766 |
| PUTs for each commit, with the warm-up | 0.09, 0.05, 0.08 | 0.06, 0.06, 0.04 |

PostgreSQL with two synchronous standbys made 4,540 commits for each second of CPU in an [earlier run](main-benchmark.md#cpu-for-each-request).

## Saturation

Three runs of `saturation --tenants 60 --multiples 2,5,10 --duration 8s` on `16ef3289`, built without LTO, on a quiet AMD EPYC machine. Each of three servers has one core, and the statement takes 10 to 14 ms of CPU. Cells have the median run, and the worst in parentheses.

| Offered load, as a multiple of the capacity | 2 | 5 | 10 |
|---|---|---|---|
| Answers, in % of the run's peak | 93 (92) | 90 (87) | 84 (80) |
| Accepted requests | 59 / 124 (133) | 66 / 119 (133) | 69 / 132 (141) |
| Refusals | 1.1 / 3.9 (7.0) | 0.9 / 2.7 (3.4) | 0.9 / 2.9 (4.2) |

| Point reads of other tenants, while one on their server has | Latency | `ba42c1b`, one run of 4 s on a busy machine |
|---|---|---|
| No client | 0.9 / 2.3 (2.6) | 1.7 / 9.1 |
| 64 clients with point reads | 1.2 / 2.6 (3.1) | 15 / 27 |
| 64 clients with that statement | 1.2 / 7.4 (9.0) | 1,002 / 1,833 |
| 64 clients with writes | 2.1 / 17 (21) | 10 / 33 |

`ba42c1b` refused nothing, and at ten times its capacity 97% of its requests timed out.

## The S3 bill

For 600 servers and 40,000 tenants that each write once a second, in a month. `bill --durability LEVEL` counts every request of three servers by kind, and scales a tenant's by commits and a server's by servers. Prices are S3 Standard's: $5 a million PUTs or LISTs, and $0.40 a million GETs.

| | `bucket` | `replicated` |
|---|---|---|
| PUTs; GETs for each commit | 1.09; 0.31 | 0.106; 0.08 |
| Log records | $519,100 | $49,500 |
| Layer and manifest PUTs | $43,500 | $5,200 |
| GETs of tenants' objects | $13,000 | $3,200 |
| LISTs of logs and layers | $10,100 | $1,100 |
| Leases and membership: 0.9 LISTs and 6.6 GETs a second for each server | $11,200 | $11,200 |
| Marks of the write-ahead log | | $3,900 |
| Usage records and the rest | $800 | $1,000 |
| **All requests** | **$598,000** | **$75,200** |
| `2c31e40`, run at the same time | $584,000 | $71,300 |

Each figure is from one run of `ea600ed`, with tenants of 20 MB on one busy machine of 32 cores and all disks in memory: `--tenants 30 --warm-up 5m --duration 15m` at `bucket`, and `--tenants 60 --warm-up 5m --duration 25m` at `replicated`. Five hours of one tenant of 180 MB on `2c31e40`, in virtual time and without stalls, give $74,800 at `replicated`. Storage adds $1,100 if tenants average 2 GB, without restore points: a backup takes 0.58 times its database's size, at $0.023 a GB-month.

At `bucket`, the requests fall in proportion to the write rate. At `replicated` they follow the number of tenants that write in each 10 s, so a tenant that writes less often than that saves nothing.

Stalls raise the `replicated` bill, because a commit that a member has not synced within 20 ms is shipped at once. With 200 tenants on `2c31e40` or earlier, a run with a commit p99 of 18 ms wrote 0.097 records a commit and cost $76,000. One on an overloaded machine, with a p99 of 760 ms, wrote 0.22 and cost $147,000.

## Reading missing pages

One request on a standby with no hot pages, by `cargo run --example round_trips`: 100 of each class on each of the four schemas, aged, at 200 MB. Round trips are the same at 1 GB.

| Request | Store round trips: mean; maximum | kB, by schema |
|---|---|---|
| Indexed read | 1; 1 | 4 to 12 |
| List of 20 rows | 1; 1 | 35 to 73 |
| Join | 1; 1 | 77 to 194 |
| Write, before its PUT | 1.00; 2 | 8 to 20 |
| Three reads in a transaction | 1; 1 | 42 to 98 |
| Full-text search | 2.02; 3 | 45 to 98 |

A search takes 3 to 7 with `ORDER BY rank` or a very common word. In a database of rows so small that its [sketches](../docs/architecture.md#misses) exceed the standby's budget, a list or an update takes 2 and a join 3. [journal/leaf-sketches.md](leaf-sketches.md) has the other schemas.

## Losing a rack on `16a380d8`

Each lost tenant's next request, from the fault to the checked answer. **The goal of 200 ms at p99 is not met:** the p99 is 301 ms, and 334 in the worst run. The figures pool three runs of `16a380d8` with five faults each, under the [conditions](../docs/performance.md#conditions), but with tenants of 200 MB to 30 GB. No first request failed.

| The mix | Samples | Latency | Within 200 ms |
|---|---|---|---|
| **Every lost tenant** | 1,105 | **133 / 301** | **88%** |
| Crash: `bucket`; `replicated` | 356; 319 | 125 / 321; 136 / 268 | 90%; 89% |
| Silent: `bucket`; `replicated` | 215; 215 | 134 / 296; 142 / 290 | 88%; 83% |
| `--long-tail`: long-tailed store latency and 20 ms handshakes, one run | 258 | 138 / 292 | 84% |
| `--held-out`: a schema kept out of tuning, one run | 53 | 169 / 1,031 | 66% |
| The servers of `0fdca77` | 363 | 170 / 3,182 | 57% |

`0fdca77` ran alternately, three times with two faults each, with its own store and the client of `16a380d8`. Before a fault its servers used 50% of their CPU, against 41%. Size matters little: the median is 123 to 138 from 200 MB to 30 GB. The schema matters: a held-out join takes five store round trips.

| Class | Samples | Latency | Within 200 ms | Hits | Store round trips; requests; kB | `0fdca77`, median |
|---|---|---|---|---|---|---|
| Indexed read | 424 | 102 / 225 | 97% | 12% | 0.9; 3.6; 11 | 83 |
| List of 20 rows | 251 | 135 / 264 | 95% | 24% | 0.8; 16; 36 | 170 |
| Join | 246 | 154 / 406 | 83% | 14% | 1.0; 31; 75 | 313 |
| Write | 184 | 181 / 381 | 64% | 8% | 2.0; 15; 35 | 273 |
| Full-text search | 35 | 204 / 353 | 49% | 0% | 1.7; 26; 89 | 205 |
| Three reads in a transaction | 69 | 144 / 342 | 88% | 0% | 1.1; 20; 49 | 179 |
| ORM page of 15 statements | 85 | 387 / 2,118 | 7% | 2% | 4.6; 53; 139 | Failed |

A hit reads no page from the store; the 39 indexed reads that hit took 38 / 78. Store figures are [means](../tools/pagefill-bench/README.md#the-main-benchmark), and the p99 of under 100 samples is their maximum.

**The following seconds have a longer tail.** Nearly all of their failures are `OVERLOADED`. No write had an unknown outcome, no tenant failed over from a live server, and none of 107,395 acknowledged writes was lost.

| Reads of the ongoing traffic | Before the fault | The first second | The next two |
|---|---|---|---|
| Lost tenants | | 104 / 2,455 | 119 / 2,654; 0.3% failed |
| The same on `0fdca77` | | 505; 14% failed | 2,980; 41% failed |
| Other tenants | 1.8 / 12 | 4.3 / 126 | 6.7 / 298; 0.02% failed |
| Their reads of missing pages | 72 / 395 | 81 / 189 | 92 / 260 |
