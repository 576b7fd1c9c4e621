# Commit throughput and latency at the `replicated` level

## Problem

Three rows were missed, and each had had one design: 10,000 commits a second for one tenant, 500
interactive transactions a second, and a median within 2 ms of a round trip and a sync. The only
evidence was a flat profile with a quarter of its samples in the scheduler, so the suspects were thread
hand-offs and the single writer.

    pagefill-bench commit --durability replicated --templates 50MB --tenants 1 --duration 5s \
        --skip-phases reads,open-loop,interactive,bill

Three servers, the store and the client share one 32-core AMD EPYC virtual machine and one disk, unless
a figure says "6 cores". Those are pinned cores of a machine at load 100 to 240.

## Result

`7bc43ec` and main just after `89010c7`, alternately. The second also has other work since
`7bc43ec`, such as merges from the owner's file. Latencies are median / p99 in ms.

| | Target | `7bc43ec` | After |
|---|---|---|---|
| 256 clients, commits a second | 10,000 | 7,875; 7,912; 7,932 | **8,541; 9,105; 9,138** |
| 2,000 a second | | 6.8 / 20; 6.3 / 20; 6.8 / 26 | 5.3 / 13; 5.7 / 17; 5.4 / 14 |
| 100 a second | about 2.3 | 3.4; 3.6 | **3.5; 3.7** |
| Interactive, 16 clients, a second | 500 | 408; 358 | **359; 362** |
| `bucket`, 100 a second, 800 commits | 65 / 100 | 64.7 / 91 | **66.2** / 90 |
| `bucket`, 2,000 a second | | 78 / 111 | 76 / 101 |

All three targets are still missed. In a faster hour the same machine gave `7bc43ec` 2.7 to 3.1 ms at
100 a second.

## Method

The machine drifts by 30% within minutes: one binary ran 260 and 403 interactive transactions a second.
My first series, one run for each option, was therefore nearly useless. The later ones **switch the option
every 200 ms inside one run**, and compare neighbouring periods. That resolves 3% for interactive
transactions, but only about 10% for 256 clients, whose stalls are as long as a period. Stage times come
from timestamps in all three servers. Neither the switches nor the timestamps were committed.

## Roofline

A commit updates one row and its indexes. Alone it compresses to 12.5 kB, and among 70 to 8.5 kB.

| Resource | For each commit | Limit, commits a second |
|---|---|---|
| The writer's thread | 45 µs at the median, 85 on average | 11,800 |
| The owner's CPU | 675 µs on 6 cores | 11,800 on 8 cores |
| All processes' CPU | 1,350 µs on 6 cores | 4,400 on those |
| A 1 Gbit/s link to the store | 8 kB, before compaction | 15,000 |
| One 1 Gbit/s link for the store and the peers | 35 kB: two entries, the record, and its copy for the standby | **3,600** |
| One disk for three logs | 28 kB, at 0.9 GB/s | 32,000 |
| 256 clients | | 10,000 needs a mean latency of 25.6 ms |

The last row was the one that bound. On a server with one 1 Gbit/s link, no tuning reaches the target:
that takes smaller entries.

CPU in µs for each commit at `7bc43ec`, on 6 saturated cores:

| Process | Total | Of which |
|---|---|---|
| Owner | 675 | Compression 155 and decompression 31; allocator, copies and page faults 145; the scheduler and tokio 76; the rest of the kernel 73; TLS and hashes 25; HTTP and JSON 23; functions named as SQLite's 18 |
| Standby | 250 | It also routes a third of the requests, and applies the records |
| Witness | 151 | Mostly routing |
| Client; store | 197; 75 | |

## Where the time goes

**256 clients, `7bc43ec`.** The writer was busy for 66% of the time. A request spent 2.8 ms in its queue and
in SQL, and 22 ms at the gate. An entry of 70 commits took 5.4 ms to compress, on one thread, and 5.9 ms to
reach a peer's disk, of which the sync was 1.1. A commit waits for the entry before its own at both steps.
The standby held its group's lock for 24% of the time, decompressing records, while entries waited for it.

**One forwarded commit at 100 a second**, medians in µs:

| Step | Takes | Ends at |
|---|---|---|
| HTTP, routing and the hop to the owner | 282 | 282 |
| Wakeup of the SQL thread | 90 | 372 |
| SQL, with cold caches | 186 | 558 |
| Wakeup of a worker | 20 | 578 |
| Compression | 244 | 822 |
| Until the second peer's message is being written | 194 | 1,016 |
| Loopback, TLS and the peer's state machine | 207 | 1,223 |
| Wakeup of the log's thread | 74 | 1,297 |
| Write and sync, three at once on one disk (186 alone) | 378 | 1,675 |
| Wakeup, and the reply to the owner | 163 | 1,838 |
| The gate, and the hop back | 199 | 2,037 |
| The client, with its timer | about 650 | 2,700 |

The owner's own sync already ran beside the peers', and ended at 1,443. Across machines a forwarded
request makes three round trips (client, router, peers), and the target allows for one. The idle read
there takes 6 ms, so a commit's 11 is a read, one round trip, and 2 to 3 ms.

**An interactive transaction** takes about 2.4 ms of the write lock, along two paths of equal length. One
is the predecessor's commit (1.4 ms) and a client round trip for `COMMIT`. The other is the lock's
hand-off, three statements and two client round trips of about 0.8 ms. The update waits only 0.1 to 0.15 ms
at the gate. So `read-set-gating.md` had named only one of the two, and a gain on either alone is
invisible: logs on tmpfs, or an entry that is encoded 157 µs sooner, changed nothing.

## Kept

Each is the paired comparison with all the others on.

| Change | Without, with | Cost |
|---|---|---|
| Compress in parallel from 32 pages, not 256 (`f6d91ef`) | 256 clients: 3.7 to 2.4 ms for an entry, and 24.0 to 22.4 for a request. No effect at 2,000 a second | |
| Four entries under way before pacing applies (`fc120a2`) | 2,000 a second: 4.8 to 4.5 ms at the server. With two and eight, before the other changes, 6.4 to 5.2 and 6.2 to 4.5. No effect on throughput | Smaller entries share fewer pages: 9.4 kB a commit, from 8.5 |
| Decompress a record before taking the group's lock (`ea31961`) | Throughput +10% ± 6 | |
| The three together | 8,169 to 9,098 a second, one run each | |
| Size buffers first, and write frames without copying them (`f8e5ccf`) | Not paired. An `Append` of 650 kB took 5.1 ms, against 5.2 to 5.9 in earlier series | A second pass of the serializer |
| Drop a page's old versions in linear time (`8bcdb9c`) | Not timed. It was quadratic in the commits of one checkpoint, under the volume's lock | |

The message of `f8e5ccf` blames copies for all of an `Append`'s excess over its sync. They were a tenth
of it at most, and the rest is not attributed.

The pipeline is four deep and not unlimited, because the same entries go to the bucket when a peer is
slow. Twelve would use up the records in flight in a burst, and the commits after them would wait for
two PUTs. `tests/group_commit.rs` fails with twelve.

## Tried and dropped

Ratios are of the rate, with their standard errors.

| Option | Outcome |
|---|---|
| The writer keeps its page cache between requests | Median SQL time 45 µs either way. Interactive 0.78 ± 0.02, as each `BEGIN` then depends on the previous commit |
| 1,024 writers for each hold of the lock, not 64 | No change |
| The writer wakes its requests 8 or 16 at a time | 0.87 ± 0.09 and 0.89 ± 0.06 |
| SQL on the worker's own thread, by `block_in_place` | Interactive 1.00 ± 0.02. Passing the worker's queue on is a wakeup too |
| The log's sync likewise | 1.00 ± 0.03 |
| A group's request without its own task | 30 µs of an `Append`; 1.05 ± 0.02 here and 0.98 ± 0.04 on 6 cores. Not worth a second path without the handler's recovery from panics |
| A 64 KiB buffer under TLS, for fewer reads | No change of an `Append`'s time at 12 or 660 kB |
| zstd level -1 for entries; level -30 | 86 and 157 µs less, for 11% and 68% more bytes. Interactive 1.00 ± 0.03 and 0.95 ± 0.02 |
| Pings after 10 or 50 ms, not 1 | 420 to 17 pings a second, and no gain |
| Five of the above at once (SQL thread, task, buffer, level -1, pings) | Interactive 1.04 ± 0.03; 74 µs of a commit's 2,006 |
| Zero-filled log files | A sync of 16 kB takes 186 µs, not 258. That lasts for a server's first 128 MiB; afterwards it overwrites anyway. A short benchmark sees only the slow state |
| `O_DIRECT` with `O_DSYNC`, timed outside the product | 141 µs against 186, and 390 against 560 for 512 kB. Not built: not every file system takes it |
| Records of 16 MiB, not 4 | 5.0 kB a commit to the bucket, from 8.0, and no clear gain in rate. The bucket would be further behind, and a failover's seal four times as large |
| Eight entries under way | 0.93 ± 0.07 against four |
| 2, 4 or 8 worker threads; mimalloc without purging | Within the noise |

## Wrong guesses

- **That hand-offs were the bottleneck.** The three wakeups in the table are under a tenth of a commit,
  and no way of removing them paid. Time in the scheduler was a symptom of idle threads.
- **That the writer was.** It was idle for a third of the time. It is the next limit, at 77% now. Requests
  that take over 150 µs fill a fifth of its time, and were not traced.
- **That parallel compression gained nothing.** A whole series said so, because my script did not pass
  that switch on. Those runs became the control that gave the noise figures above.

## Not built

- **Page deltas against a version in the unshipped tail**, as PostgreSQL does after a full-page write. It is
  the only way past 3,600 a second on one gigabit link. An entry would then depend on earlier ones,
  which the machine releases by count. Deltas against the bucket would make a successor fetch every page
  of the tail before it could seal.
- **Reusing an entry's frames in its record.** Merging 4 MiB of 70-commit entries removes 7% of their bytes,
  and compresses all of them again, for about a sixth of the owner's CPU.
- **Several `Append`s in flight on a link** would save half a round trip at high rates, and nothing at low ones.
- **Hrana's `base_url`** could send an open transaction straight to its owner. By the timeline that
  removes about 0.55 ms from each 2.4, and is the one step that would come near 500 a second. It needs
  clients that can reach each server, which a load balancer prevents.
- **The `bucket` level** got no new design. Its PUT cannot overlap the announcement (`replica-groups.md`),
  which is the round trip that it has lost since `5647c01`.

## Found on the way

One of 2,000 simulation seeds (502, at `89010c7`) got no answer in 30 s. A server without the store had
begun an interactive statement and stepped down 0.8 s later, but the statement stayed to wait out the
timeouts of its page reads. Only reads left such a server. A write now ends as interrupted, and its router
retries at the successor (`eac74bb`).
No directed test had combined a write, a missing page and the loss of the store.
