# CPU and PUTs of a `replicated` commit

## Problem

Three servers with one core each committed 230 to 450 times a second for each core over 200 tenants, against a target of
2,200, and made 1.08 PUTs for each commit, against 0.1. One tenant reached about 3,600 a second, against 10,000.

    pagefill-bench cpu --skip-reads --duration 12s
    pagefill-bench commit --durability replicated --templates 50MB --tenants 1 --duration 5s \
        --rates 100 --skip-phases reads,interactive,bill

**Only the PUTs have reached their target, and only in single runs.**

## Result

`e7e2a2e` and `0c6cfddc`, alternately, without link-time optimization, on a 32-core AMD EPYC virtual machine whose host was
busy. The second also has other work on the request path.

| | `e7e2a2e` | `0c6cfddc` |
|---|---|---|
| 200 tenants: commits for each second of CPU | 358; 232; 317 | 314; 352; 416 |
| 200 tenants: PUTs for each commit, with the warm-up | 1.08; 1.10; 1.08 | 0.33; 0.20; 0.20 |
| One tenant, 256 clients: commits a second | 3,878; 3,641; 3,587 | **1,986; 2,529; 3,045** |
| One tenant at 100 a second: median ms | 3.7; 4.2; 3.9 | 3.9; 4.3; 3.1 |

The third row is a regression. A profile put 29% of the servers' CPU in `settle_writes` (`cf043949`), where each request
creates a future for each earlier write. Switching off the changes below, one at a time, did not restore the rate.

## Each change

These are single runs of 15 to 22 s on pinned cores of a machine at load 50 to 150, where one binary varies by 30%.
Shares are of `perf` samples in the servers.

| Change | Before | After |
|---|---|---|
| Fragmented requests and a read buffer under TLS (`a9d1325`) | 267 commits for each core | 279, within the noise |
| The timeout for a peer grows with the mean round trip; `Append`s share messages; one task for all timers (`84c91f9`) | 279, and 1.08 PUTs | 330, and 0.24 PUTs |
| A frame for each page, so that a record copies its entries' frames | Encoding 9.0% and decoding 2.5%, beside 6.0% for SQL | Encoding 9.4% and decompression 0.8%, beside 7.9% for SQL |
| A busy volume syncs every 30 s, not 5 | 5.5% | 0.6% in its `fdatasync` calls |
| The last two, with SQL on the worker thread (`c03edcb`) | 330, and 0.24 PUTs | 480, and 0.05 PUTs |
| Eight round trips in that timeout, not four, on a later build | 0.15 to 0.52 PUTs in five runs of 14 s | 0.08 PUTs and 552 for each core, in one |

The suspicion about `PERSISTENCE_TIMEOUT` was right: a saturated server answers after more than 20 ms, so each entry became a
record, which added to the load. The allowance follows only calls that wait for no disk, so a slow disk still sends
commits to the bucket after 20 ms. It is a mean over all peers, so one slow peer among many does too. The cost: at
saturation, commits wait up to 0.8 s for a silent peer before they go to the bucket. The remaining PUTs
were not traced. Candidates are the first second, before the mean has risen, and stalls of the shared disk.

## Tried and dropped

| Option | Outcome |
|---|---|
| Records of 512 KiB while another is on its way, so that less of the allowed lag is spent waiting | 788 and 848 commits a second against 737 and 760, side by side, for up to twice the PUTs. That is within the noise. It was landed in `019f29a8` and reverted |
| A connection's writer lets ready tasks run first; a saturated server syncs its log once in half a round trip | 309 for each core with both, and 401 and 418 without either one. The profiles of those runs were inconsistent, so this shows only that no gain was found |

## What is left

The profile is flat. In the run with 480 commits for each core:

| Cost | Share |
|---|---|
| Peer connections: TLS, TCP and copies | 13% |
| The runtime and context switches | 12% |
| The standby's pages, profile and updates | 11% |
| Compressing entries | 9% |
| SQL | 8% |
| The write-ahead log | 8% |

About a third is proportional to an entry's bytes. Page deltas were not built: records still need whole compressed pages,
so they would save about a quarter, where the target needs a factor of four.

The bound of 4 MiB on what the bucket lacks is unchanged. At about 14 kB of distinct pages for each commit it allows 300
commits, plus those of the 256 waiting clients, for each PUT of 60 to 100 ms. That is 5,500 to 9,000 a second, so 10,000
needs a weaker bound or smaller records.

## Second round

**Both throughput targets are still missed.** Figures are three runs without LTO on 32 cores. The host was busy in the second.

### 200 tenants

`cpu --skip-reads --duration 12s`, four variants at a time on separate cores, in commits for each second of CPU. The target is 2,200.

| Variant | Runs | PUTs for each commit |
|---|---|---|
| A client's questions keep their sockets (`fe937714`) | 353; 345; 455 | 0.10; 0.13; 0.07 |
| And pings bypass the HTTP router (`692b7040`) | 374; 459; 511 | 0.09; 0.05; 0.08 |
| The same with `--share-client`, whose responses make most pings needless | 513; 635; 766 | 0.06; 0.06; 0.04 |
| That again, beside the next three | 508; 245; 716 | 0.06; 0.23; 0.04 |
| With zstd level -1 | 479; 483; 521 | |
| With mimalloc never purging; with huge pages | 484; 498; 693 and 473; 483; 682 | |

The run with the earlier client failed to start, so `fe937714` has only a profile: accepting and closing its sockets was about 5% of
the servers' CPU. That profile had HTTP at 15%, mostly for pings, the request's path at 15%, the standby, compression and the runtime
at 11% each, SQL at 10%, peer links at 8% and the write-ahead log at 5%. Page deltas were again not built, since bytes do not bind.

### One tenant

`commit --durability replicated --tenants 1 --duration 3s --templates 50MB`, 256 clients through random servers. The target is 10,000.

| Variant | Commits a second |
|---|---|
| **Pages count toward the 4 MiB as they are** | 3,342; 3,109; 3,058 |
| As compressed | 3,912; 3,645; 3,584 |
| And a record at a quarter of the bound, not half | 3,694; 2,728; 3,697 |
| No bound at all | 3,633; 2,676; 3,598 |

The last two rows are of runs without the earlier phases. They show that the guess above was wrong: the bound is not what holds the
rate near 4,000. Compressed counting gained 17% and was not kept. Even with a floor of a quarter of their size, a triple loss could
take 16 MiB of pages where 4 are promised, and two tests of that promise failed.

Requests wait about 40 ms for the writer, which is busy for under a third of the time, in bursts with gaps of 5 to 30 ms. Keeping the
write lock between batches gave 4,554 and 4,338 against 4,452 and 4,080 on a busy machine, which is within the noise, and was dropped.
The next suspect is `settle_writes`. Each request scans every registered write under the mutex that the writer takes twice for each
commit. It was 7% of all servers' CPU, and half of their context switches outside the runtime.
