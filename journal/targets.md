# The targets and their figures

Times are in ms, as median / p99. [The manual](../docs/performance.md) has the commands and conditions. `69eea0c4` differs from `16a380d8` in two removals: the pacing of group repair, and the shedding of tenants for recurring stalls.

## The main job
`16a380d8`, three runs of `rack-loss --preset full`, unless a row says otherwise. The servers used 36 to 58% of their CPU before a fault, 41% at the median, against the targets' 50%. Only the first row has 1,000 samples.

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
| Other tenants' misses under the fill | 1.25x idle | 1.15x on one server (`a657a6ed`). After a rack loss 92 / 260, against 72 / 395 before it and 47 / 78 on an idle server | Met on one server; missed after a loss |
| Bytes filled until the miss rate has halved | 15% | At 15%, 16 to 44% of the missed pages remain, in four schemas of 200 MB (`a657a6ed`) | Met |

## Larger and slower failures
| Failure | Target | Figure | Result |
|---|---|---|---|
| 600 servers, six racks | p99 200, then 400; no failed request | [Fleet](../docs/fleet.md#600-servers) | Missed |
| One of three zones | p99 1,000; no tenant unavailable | On loopback, 9 servers on 3 cores: 2,119 at the median, and 33% failed. One run, between `30d421e0` and `6c8ae69f`. At 600 servers: [Fleet](../docs/fleet.md#600-servers) | Missed |
| Two members of a group: read; write | 400; 800 | At most 375; 784 in 12 faults on idle servers, and 419; 887 if the members resume between faults. The same build | Met, narrowly and without load |
| A slow server | Its tenants leave in 5 s | 2.2 s if it is stopped 95% of the time, on the same build. The shedding for shorter stalls was removed in `69eea0c4` | Met only for a very slow one |
| Bucket only: rowid; index | 200; 250 | p99 171; 223 at 200 MB, 172; 220 at 2 GB, 192; 405 at 10 GB, and 226; 245 at 30 GB (`a657a6ed`) | Met up to 2 GB; missed above |

## Overload
| | Target | Figure | Result |
|---|---|---|---|
| Recovery after 6,000 clients stop; false failovers | 2 s; 0 | All first writes had succeeded after 58 s. The next write took 207, and none of 56 took 2 s; 0 (`ac1d55cf`). On `a657a6ed`, background work then kept the core busy for 30 s | Met |
| 10,000 idle tenants on a server | 16 kB each; no CPU; no work at a loss | 12.6 kB with 40,000 on four servers, and 20.7 with 10,000; 2.3% of a core; no more after a loss (`a657a6ed`) | Met, apart from that CPU |

## Each core
| | Target | Figure | Result |
|---|---|---|---|
| CPU of a failover, ms: read; write | 1; 4 | 7.4; 16.7, with detection (`16a380d8`, [method](first-answer-cpu.md)) | Missed |
| Memory for 70 owned and 70 standby tenants of 30 GB | 1.5 GiB | 1,444 MiB at the peak (`ac1d55cf`). The rows have 2 to 40 kB; small rows were not measured | Met |
| `CREATE INDEX`; `VACUUM` at 30 GB | 1 GiB | 443; 833 MiB, with the same rows (`a657a6ed`) | Met |
| The S3 bill | No rise | $580,900 against $583,900 at `bucket`, and $74,800 against $82,900 at `replicated` (`a657a6ed`) | Met |
| Lost writes, wrong reads | 0 | 0 in all these runs | Met |

## Runs that went wrong
- **A contended host.** A rehearsal on `ac1d55cf` waited 813 s for its host's CPUs. Its first loss had a median of 1,348, and the others 125 to 153; `0fdca77` had 3,945. The final runs recorded stolen time around each fault. It was 7 and 9% at the first two of `16a380d8`, at most 1% at its others, and 1 to 5% for `0fdca77`.
- **Two `memory` runs at once** did not finish, probably for lack of tmpfs. The four `bill` runs beside them all had commits of 10 s, which raises a `replicated` bill. The opens of 10 and 30 GB ran just before them.
- **`143fa6a` cannot finish the full preset.** In two runs its servers disappeared during the setup or after the first loss, with under 10 GB of memory free. With half of the tenants, a restarted rack exited repeatedly.
