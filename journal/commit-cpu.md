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

## Third round

**Both throughput targets are still missed.** The host was shared with compilers, at a load of 60 to 200. So the two sides of a comparison
of `cpu` or `rack-loss` ran at the same time on separate cores, which they exchanged after each run. Other runs alternated.
Unless a figure says otherwise, servers' files were on tmpfs.

| `cpu --duration 4s --postgres DIRECTORY`, release builds | `a657a6ed` | `f5ce78b6` | PostgreSQL, in the six runs |
|---|---|---|---|
| 200 tenants: commits for each second of CPU | 655; 732; 897 | 867; 1,188; 1,101 | 3,230 to 5,228 |

`f5ce78b6` also has other work. The gain is probably that of `5a5454f4`, by which clients ping a busy server less: pings and the peer
pings that they cause were 27% of the profile. Among clients that share their pings, the changes below gained nothing together.

### Each change

These are of one build without LTO, with a switch for each change but the last.

| Change | Evidence before | Without; with |
|---|---|---|
| The write-ahead log reuses its buffer (`010b7735`) | Copies and page faults of a batch: 2.7% of the 200 tenants' CPU | Up to 0.7% afterwards |
| The quota is read only when the database grows (`aa28bad1`) | 26% of the writer's context switches | Not timed by itself |
| The log's head is locked before the key table (`27e19f2a`) | 17% of them | Not timed by itself |
| SQLite's cache outlasts a `replicated` commit (`5a57da24`) | Six page reads for each commit | Not timed by itself |
| A cache of freed blocks (`14121d17`) | The allocator: 10% | `read-cpu.md` |
| Those five: one tenant on disk, 256 clients of the client core, a second | The writer took 273 µs for each commit, and 198 to 234 afterwards | 2,820 and 2,685; **3,227 and 3,208** |
| The same over Hrana, through random servers | | 3,362 and 3,496; 3,384 and 3,643 |
| Those five: 200 tenants, `--share-client`, for each core | | 710, 669 and 690; 668, 716 and 688 |
| Routes share their group (`a758e434`) | 2.4% of a read | Not timed by itself |

### Tried and dropped

| Option | Outcome |
|---|---|
| mimalloc purges after 20 s, not 1 s | 27% fewer page faults and 565 against 586 commits for each core, for 15% more peak memory, in one run of 30 s. Most faults are growth |
| Parallel compression from 256 pages, not 32 | One tenant: 3,294 and 3,065 against 3,227 and 3,208 |
| Inline runs of 1 ms, not 300 µs | The main job's traffic used 36 and 39% of the cores, against 34 and 36% |
| Compression threads at nice 5 | Neighbours' p99 beside 64 writers fell from 26 to 16 ms, and that of idle ones from 11 to 8. The writers lost 45% of their commits. One run each |

### What stands in the way

**200 tenants.** The target allows 455 µs on all three servers. This is a profile of 1,650 µs, from the 12th to the 22nd second of
`cpu --share-client --skip-reads`. Compression and SQL alone take 290 µs of it, so only entries without whole pages could come near.

| Cost | Share |
|---|---|
| The standby: records, hot pages, its working set and the profile | 18% |
| HTTP, routing, keys and admission | 14% |
| Peer connections and messages | 13% |
| Compression | 9% |
| SQL, and learning its statements | 8%, and 3% |
| Merging, encoding and uploading records | 7% |
| Checkpoints and the write-ahead log | 5% |
| Page faults, which are part of the above. A record is copied seven times until the standby has it | 10% |

**One tenant.** At 3,200 commits a second through the client core, a request spends these mean times on the owner:

| Step | ms |
|---|---|
| A turn, before SQL and after the commit | 8 to 14 |
| The writer, which is busy for two thirds of the time | 23 to 28 |
| The three disks | 7 |
| The bound of 4 MiB on what the bucket lacks, with PUTs of 74 to 81 ms | 25 |
| `settle_writes` | 0.05; about 5 if it is forwarded without a key, as it then waits for its routers' pings |

The writer allows 5,000 a second, and the bound 5,500 or fewer, so removing either one gains little. `settle_writes` was a wrong guess.

**The main job's traffic** costs 2.8 ms a request at 500 a second over 100 tenants. In a profile of `a657a6ed` with 240 tenants on disk, SQL
was 9%. Peer messages and the runtime's wakeups were 20%, learning statements 6%, syncs of volumes 5% and profiles 4%. An owner asks both
peers for each read's vote, where one is enough. Asking the second only after a delay was not built, as it changes the group's rules.

**Neighbours** beside 64 writers wait in the kernel's queue (`scheduler.md`). Both remedies that were tried slow the writers by a third or more.
