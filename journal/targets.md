# The targets and their figures

Times are in ms, as median / p99. [The manual](../docs/performance.md) has the commands and conditions. Figures are of `69eea0c4` unless a section or row names another build. It differs from `16a380d8` in two removals: the pacing of group repair, and the shedding of tenants for recurring stalls.

## The main job
[The final figures](final-figures.md) have smaller tenants. These are of `16a380d8`, three runs of `rack-loss --preset full`, unless a row says otherwise. The servers used 36 to 58% of their CPU before a fault, 41% at the median, against the targets' 50%. Only the first row has 1,000 samples.

| After a rack loss | Target p99 | Figure | Result |
|---|---|---|---|
| Each lost tenant's next request | 200 | 133 / 301; 88% within 200. The runs: 126 / 334, 138 / 301, 134 / 321. Long tail: 138 / 292. Held-out schema: 169 / 1,031 | Missed |
| Hot read; cold indexed read | 40; 130 | 38 / 78; 106 / 233 | Missed |
| Cold list; cold join | 200 | 141 / 264; 160 / 406 | Missed |
| Full-text search at 6 GB | 300 | 212 / 353, of 10 samples from 6 GB | Missed |
| Cold write; several cold reads in a transaction | 200; 250 | 182 / 381; 144 / 342 | Missed |
| A cold page of 15 ORM statements | 400 | 387 / 2,118 | Missed |
| Requests whose entry server was lost | 200, no error | The first row, since the client now sends to the owner. No error | Missed in time |
| Tenants that lost only a router | 200 | 123, at most 157, of 30 samples on [an earlier build](silent-routers.md) | Met there; not repeated |
| Open transactions without a conflict | Continue within 400 | All 44 continued, within 208. `f5ce78b6`, `tests/clients/measure_failover.py`, no load | Met, without load |
| `OUTCOME_UNKNOWN` through the client core | 0 | 0 in 107,395 writes; 682 with the servers of `0fdca77` | Met |
| Other tenants' misses under the fill | 1.25x idle | 1.13x on one server (`69eea0c4`). After a rack loss 92 / 260, against 72 / 395 before it and 49 / 79 on an idle server | Met on one server; missed after a loss |
| Bytes filled until the miss rate has halved | 15% | At 15%, 16 to 44% of the missed pages remain, in four schemas of 200 MB (`a657a6ed`) | Met |

### Beside the first version and the last release
| The mix | `143fa6a` | `0fdca77` | Final |
|---|---|---|---|
| The full preset, on `16a380d8` | [Does not finish](#runs-that-went-wrong) | 170 / 3,182; 57% within 200 | 133 / 301; 88% |
| A small cluster, on `69eea0c4` | All 33 failed | | 111, at most 169, of 38 |
| The same with `--total-mb-per-s 500` | 172; 65% within 200, and 1 of 31 failed | | 106, at most 152, of 36 |

The small cluster is one run each of `rack-loss --applications tracker:200MB,shop:200MB,chat:200MB,mail:200MB --aging-writes 300 --tenants 90 --rate 200 --durability bucket --faults crash,silent --history 20`. It has one size, no `replicated` tenant, which `143fa6a` lacks, and servers at about 12% CPU. Every build had the final client and a store that it wrote itself.

`0fdca77` is faster for the simplest requests: an indexed read takes 83 at the median against 102, and a hot one 22 against 38. Its client mostly entered at a surviving server, while the final one sends to the lost owner first; that cause was not isolated. It ran only each run's first two faults, in which `16a380d8` took 141 / 334 and 132 / 383.

## Larger and slower failures
| Failure | Target | Figure | Result |
|---|---|---|---|
| 600 servers, six racks | 140 / 360; no failed request | On `8c6d60f2`, 177 / 744 at the first, and 237 / 898 over all six; 475 of 4.1 million requests failed. [One run](../docs/fleet.md#600-servers) | Missed |
| One of three zones | p99 1,000; no tenant unavailable | On loopback, 9 servers on 3 cores of a busy machine: medians of 927 to 2,651 in three losses, and 8 to 29% failed ([details](cpu-pressure.md)). At 600 servers that were 44% busy, 31% failed on `8c6d60f2` | Missed |
| Two members of a group: read; write | 400; 800 | At most 382; 815 in 48 faults on 8 idle servers. On `16a380d8`, 581; 953 if the members resume between faults | Reads met without load; 23 of 24 writes |
| A slow server | Its tenants leave in 5 s | 2.5 s if it is stopped 95% of the time, and 2.8 to 3.8 s with a slow disk; one run each. A server that only stalls often keeps its tenants | Met, except for that |
| Bucket only: rowid; index | 200; 250 | p99 174; 222 at 200 MB, and 408; 268 at 30 GB, of 100 opens. On `a657a6ed`: 172; 220 at 2 GB, 192; 405 at 10 GB, 226; 245 at 30 GB, 182; 225 in the held-out schema and 169; 571 through FTS5 | Met up to 2 GB; missed above |

## Overload
| | Target | Figure | Result |
|---|---|---|---|
| Goodput at 2; 5; 10 times capacity | 90% of the peak | 93; 93; 84% at the median of three runs, and 92; 80; 78% in the worst | Missed at 10 |
| Added wait of accepted requests; time to a refusal, p99 | 100; 20 | 113 to 119 in all, of which the statement takes about 11; 3.4 | Missed narrowly; met |
| Neighbours' p99 beside 64 busy clients | 2x idle | 1.2x beside reads, 1.7x beside long statements, 5.7x beside writes | Missed for writes |
| Recovery after 6,000 clients stop; false failovers | 2 s; 0 | All first writes had succeeded after 58 s. The next write took 207, and none of 56 took 2 s; 0 (`ac1d55cf`). On `a657a6ed`, background work then kept the core busy for 30 s | Met |
| 10,000 idle tenants on a server | 16 kB each; no CPU; no work at a loss | 12.6 kB with 40,000 on four servers, and 20.7 with 10,000; 2.3% of a core; no more after a loss (`a657a6ed`) | Met, apart from that CPU |

## Each core
| | Target | Figure | Result |
|---|---|---|---|
| CPU of a point read, µs: client core; Hrana | 32; 60 | 87; 81 over 200 tenants, and PostgreSQL 42. One run with 30 tenants of 1 MB on a busy machine gave 48; 61 | Missed |
| Commits a second for each core, 200 tenants | 2,200 | 565 (489 to 1,083); PostgreSQL 5,180 | Missed |
| Commits a second of one `replicated` tenant | 10,000 | 4,080 and 4,450 | Missed |
| Interactive transactions a second: `bucket`; `replicated` | 150; 1,500 | 210; 428 | Met; missed |
| PUTs for each `replicated` commit at saturation | 0.1 | 0.04 to 0.10 over 200 tenants, and 0.07 for one | Met |
| Fill; restore of 1 GB, over a sequential write | 1.5x | 2.9 s; 2.5 s, against 0.49 s for `dd` of zeros with `fsync`: 6x; 5x | Missed |
| Scan of 50,000 missing pages | 1 s, 200 requests | 0.73 to 0.80 s and 116 in `orders`; up to 0.99 s and 244 in the held-out schema; 0.9 to 1.2 s and up to 375 in `overflow` and `wide-rows`. On `a657a6ed`: 1.5 to 2.2 s for 22,562 pages of 16 KiB in `orm`, and 11 s or a timeout where random keys scatter the range | Met only in `orders` |
| CPU of a failover, ms: read; write | 1; 4 | 7.4; 16.7, with detection (`16a380d8`, [method](first-answer-cpu.md)) | Missed |
| Memory for 70 owned and 70 standby tenants of 30 GB | 1.5 GiB | 1,444 MiB at the peak (`ac1d55cf`). The rows have 2 to 40 kB; small rows were not measured | Met |
| `CREATE INDEX`; `VACUUM` at 30 GB | 1 GiB | 443; 833 MiB, with the same rows (`a657a6ed`) | Met |
| The S3 bill | No rise | $580,900 against $583,900 at `bucket`, and $74,800 against $82,900 at `replicated` (`a657a6ed`) | Met |
| Lost writes, wrong reads | 0 | 0 in all these runs | Met |

## Runs that went wrong
- **A contended host.** A rehearsal on `ac1d55cf` waited 813 s for its host's CPUs. Its first loss had a median of 1,348, and the others 125 to 153; `0fdca77` had 3,945. The final runs recorded stolen time around each fault. It was 7 and 9% at the first two of `16a380d8`, at most 1% at its others, and 1 to 5% for `0fdca77`.
- **Two `memory` runs at once** did not finish, probably for lack of tmpfs. The four `bill` runs beside them all had commits of 10 s, which raises a `replicated` bill. The opens of 10 and 30 GB ran just before them.
- **`143fa6a` cannot finish the full preset.** In two runs its servers disappeared during the setup or after the first loss, with at most 10 GB of tmpfs free. With half of the tenants, a restarted rack exited repeatedly.
