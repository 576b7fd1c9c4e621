# Losing a rack on real machines

The problem: do the mechanisms that work on one machine hold with 600 servers, 42,000 tenants and over 2,000 of them lost at once? [docs/fleet.md](../docs/fleet.md) has the method and the current figures. This file has what went wrong on the way. No run returned a wrong answer. Before the scheduler changes, the large fleet refused one write with 503 and had two false failovers in its first run.

## The promise under power loss and partitions

Four servers on four machines kept their data on a file system that drops unsynced writes at a power loss. `pagefill-faults record` loaded 4 tenants for 110 s through a proxy that added tokens. The servers ran with `--retention 0s --fill-mb-per-s 1`.

| Faults | Count |
|---|---|
| Power loss of one server; of all four | 5; 4 |
| One server cut off from everything, for 3 s | 3 |
| Two servers cut off from the other two, all with access to the store, for 4 s | 8 |

It checked 19,300 acknowledged reads, 5,600 acknowledged writes and 1,149 writes of unknown outcome, among 82 compactions and 33 snapshots, and found no violation. The store's machines had no fault. The first two power losses may have come during the setup.

## The rehearsal collapsed

24 servers on four 4-core machines opened 1,680 tenants. That took a minute and 945,000 GETs, 560 for each tenant, and left between 10 and 191 tenants on a server. Under 1,000 requests a second the machines stayed at 92 to 99% CPU, reads had a median of 554 ms before any fault, and the loss of one machine ended in timeouts and 64 false failovers.

The first guess was the link cap, but the links were 42% used before the fault. Two causes were in the product:

1. **The router fanned out under load.** A read went to the next candidate after 12 ms of silence, up to eight times. Each candidate opened the tenant and read its log, which made every server slower. Candidates after the first now need 100 ms plus three times the recent ping jitter. Raising the first threshold too was rejected, because it is added to every silent failover.
2. **`catch_up` repeated its whole window in every epoch**, although the hint counts the whole tail. It now carries only the remainder past a seal.

With both, the large fleet opened 42,000 tenants in about 100 s at about 140 GETs each, standby and working set included, with 24 to 96 tenants on a server. The two fixes were not measured separately, and the large fleet had more CPU for each request, so the collapse is not proven to be gone.

## Status requests read the log

A status sweep raised the store's load to 114,000 GET/s and exhausted a shard's 20,000 descriptors. With 600 servers, a random one rarely knows a tenant's route, and it fell back to reading the log with the audit window of 64. It now asks the first two route holders. The benchmark uses one listing instead.

## The fill queued for seconds

The store's egress was 14 links, one for each shard. The scheduler had been tuned on one.

| Step | Miss p50, p99 in the first minute | Link use |
|---|---|---|
| Before the fault | 59, 93 ms | 6 to 15% |
| Equal caps on the shards (first 20 s, one run) | 91, 913 ms | 78% |
| Caps in proportion to each shard's load (five runs) | 91 to 246, 1,304 to 2,462 ms | 76 to 84% |
| Baseline ceiling and per-tenant limit (six runs) | 68 to 71, 146 to 187 ms | 78 to 82% |

The wrong guess was that the test was unfair: hashing 256 prefixes gave one shard twice the load of another. Weighting the caps made nothing better, and each run was about as bad as the last or worse. The metrics of six servers on one machine showed why:

| Baseline, ms | 57 | 57 | 62 | 189 | 227 | 332 |
|---|---|---|---|---|---|---|
| Fill window, kB | 16 | 251 | 17 | 10,368 | 17 | 1,707 |

- **The baseline ratcheted.** The calibration interval drains a queue of tens of milliseconds, not one of a second. A server that sampled such a queue concluded that the store had become slower, relearned its baseline under load and took the link from the others.
- **One queue among 14 is invisible to the mean.** Inflation is clamped at 0.8, so a link with any queue adds at most 0.06 to the mean, below the target of 0.09.

Options for the baseline:

| Option | Result |
|---|---|
| Limit how fast it rises | Not built: a store that really doubles its latency would stall the fill for minutes |
| Cap it at twice the recent minimum | Not built: it throttles the fill on a wide latency distribution |
| Cap it at its lowest value, scaled by the rise of the minimum, inside the estimator | After a real shift of 20 ms the fill stayed at 1.1 MB/s: the capped estimate never learned the shift |
| The same cap, applied only when the baseline is read | Chosen. The same six servers had 57 to 65 ms under the fill |

For the single queue, each tenant has a rate limit that starts after consecutive first-byte latencies above 1.9 times the baseline, and grows back within 6 s. A tenant's keys share one prefix, so it stands for one path. Applying it to a server's only tenant moved the 30-server test from under 105 to 107 ms, so a lane's only flow is left to the window. In the one-link model the result is 1.23 to 1.24 times the idle p99 at 91 to 94% link use. The two changes were deployed together. Weights have since [replaced](fill-scheduler.md#several-links-in-the-store) the limit.

The target of 1.25 times is still missed, at 1.8. The limit starts only at a queue of about 25 to 50 ms, and sampled queues stayed below 90 ms. A lower threshold would react to the ordinary spread of latency. The peak in the first 3 s coincides with the rebuild of over 5,000 standbys, at up to 143,000 store requests a second.

## The first answer is late

| Build | Fault | Tenants lost | Cold p50, p99 | Hot p50, p99 |
|---|---|---|---|---|
| Before the scheduler changes | Crash | 2,051 | 188, 292 | 131, 218 |
| | Crash | 2,673 | 194, 277 | 134, 222 |
| | Silent | 2,313 | 216, 652 | 142, 452 |
| | Silent | 2,298 | 184, 263 | 128, 198 |
| | Silent | 2,672 | 197, 275 | 134, 217 |
| After them, and after a restart of the whole fleet | Crash, three runs | 2,598 to 3,214 | 194 to 225, 301 to 352 | 132 to 158, 238 to 290 |
| | Silent, three runs | 2,614 to 3,233 | 238 to 272, 452 to 588 | 163 to 175, 350 to 539 |

A hot read needs one store round trip of about 60 ms, so about 70 ms of the best median is spent elsewhere. The first guess was the benchmark: every client polled all 30 lost servers every 4 ms. Dividing the polls changed nothing (hot p50 128, then 131 ms).

What remains is from reading the code and the CPU samples, not from a trace:

- A random server rarely knows the route. It asks the first route holder, which is often the lost owner, waits out the suspicion silence, asks the second, and then the standby. Each hop may need a new TLS connection.
- In the first 300 ms the servers' machines were at a median of 60% CPU, at most 97%, and the store's at 50 to 72%. The tunnels between the machines took roughly 40% of the busy CPU in one sample.
- The second series lost more tenants in each run and was slower, above all when silent. A router with a stale route meets the silent server as a standby or a later candidate, and then waits the longer threshold from the rehearsal's fix. That is the first thing to test.

Not tried: sending every route to every server, asking two route holders at once, and delaying the standby rebuild further.

## Mistakes in the method

- Aging with the default retention left about 850 objects in each template, and cloning 1,680 tenants made 1.1 million objects. With `--retention 0s` and 300 writes a tenant has about 21.
- The miss probe shared a task with the parsing of a status listing, which showed as a p99 of 1,345 ms on idle links.
- In the first crash run, 9 of 240 health polls were answered up to 0.3 ms after the start of the clock. Later runs hold the first requests back by 4 ms, inside the measured time.
- Racks came back empty and rebalancing waits for complete files, so each run lost more tenants than the one before.
- The disks filled up. Ten machines stopped their fill at the reserve, as designed, so `--wait-for-hydration` never returned and the samples of the first partition by the network were lost. Its hydration times come from the servers' logs. A second partition ran unmeasured, because the load started too late. In the very first run, with 2,230 tenants and free disks, the fill took about 135 s.
- Rebalancing and a returning rack were not tested together, and the rack's return was measured only before the scheduler changes.

## Idle cost

An idle server used 9.4% of a core, against a target of 5%, and one that had just rejoined 4.0%. It was not profiled. The candidates are the 140 kB membership listing every 5 s, the standbys' pings of about 70 distinct owners each second, and the timers of paused tenants.

## The figures of the first campaign

These were the manual's until the fleet was measured again. Six runs of 60 s on 14 shards, 1.9 million requests, no error and no false failover.

| | Crash | Silent |
|---|---|---|
| Cold p50, p99, ms | 213, 340 | 254, 541 |
| Hot p50, p99, ms | 146, 274 | 172, 445 |
| Misses of other tenants in the first minute | 69, 169 at 81% link use | 70, 167 at 79% |

The lost tenants spread over 530 to 536 of 570 survivors, 4 to 6 each and at most 18. Half of 3,244 files were complete by 66 s and the last at 158 s. A rack that returned empty moved nothing in 15 s, and a restart of all 600 servers took 90 s. A second rack lost during the fill gave a cold p50 and p99 of 338 and 710 ms by crash, and 333 and 917 by a real partition, without errors.

## The second campaign

`routing.md` has the changes. Idle CPU fell from 9.4 to 2.9%, and the medians by 40 to 70 ms. The silent p99 fell from 541 to 425 ms, and the crash p99 **rose** from 340 to 427.

**The test machines decide much of the result.** Three servers on each of 20 machines of 2 cores, 5.5 lost tenants a core, gave cold medians of 220 to 300 ms, with the CPU at 90 to 100% for 300 ms. A profile of that burst was flat: 60% in the servers, and the rest in tunnels, gateways and the kernel. At 2.9 tenants a core on machines of 4 cores, and after the change to one timer tick, the median was 140 and the maximum 196. The large fleet had 3.7 to 4.7.

**The store was busier before the fault**, at 290 to 470 MB/s and 30,000 requests a second, against about 110 MB/s in the first campaign. Third copies of small reads, and standbys still loading from the loss 30 s earlier, are the suspects. Third copies were tuned on one machine where requests are cheap; in the fleet they may cost more than they gain. No run had them off.

**An isolated standby deposed healthy owners.** After a silent fault on 30 servers, 12 other tenants failed over. The cut-off servers had been their standbys. They had begun seals, which waited in the gateway and landed when the partition ended. A standby now reads the log and calls its owner on the other lane before an idle takeover. My first fix, a longer wait after a slow probe, left the test failing once in six runs: a ping from inside the partition was still unanswered. The three silent runs of the large fleet had none. Four in its first crash are unexplained.

**One link collapsed.** Shard 16, with 56 of the 1,600 MB/s, queued for 0.4 s three seconds after the fault and for 3 s after 14. Then attempts began to time out and be repeated, the queue jumped to 7 s, and 946 requests failed, among them 295 reads of written rows after the load. The per-tenant rate limit that had bounded such queues in the first campaign had been replaced by weights, on the evidence of a model with link ratios up to 2. Weights take seconds, and until then the bytes of every window collect in the slowest link.

A tenant with two samples at the inflation limit, well above its server's mean, now has one request in flight. The model does not reproduce the collapse: at `--link-ratio 12` it gives a p99 of 496 ms before and 290 after, and no change at 2 and 6. The slowest server's rate falls to nearly nothing there.

On real machines it helps and does not suffice. 60 servers lost 236 tenants by crash, with one of six shards cut from 24 to 7 MB/s. Without the limit the run ended in an error, as a listing of the store made no progress for 6 s. With it, one run had a miss p99 of 0.3 to 1.5 s in each of the first seven seconds and up to 6.9 s later, and 4 timeouts in 5,610 requests. Not traced. The suspects:

- Parts grow with the window, which the other links keep large, and every standby load and compaction is a new flow that starts unlimited.
- The stand-in keeps an abandoned reply in its queue, so each retry after the 3 s stall timeout adds to it, and a stalled attempt yields no sample.
- Urgent reads and their copies are under no window.

Several shards on one machine should reproduce it.

Mistakes in the method:

- The sixth run, a crash of 60 s, never started: its script waited for the previous rack to report back. So there are two crashes rather than three, no whole first minute and no hydration time.
- Cloning 42,000 tenants through one shard exhausted its 20,000 descriptors. Give each client a different shard as its endpoint.

## The collapse on one machine

The stand-in's `--link-shares` and the `failover` benchmark reproduce the overloaded link with 60 servers on one machine, in about two minutes. [docs/performance.md](../docs/performance.md#a-rack-on-one-machine) has the command. One link of six has 7 MB/s.

| Build, one run each unless stated | Longest queue | Failed misses, of 2,500 | Miss p50 / p99, ms |
|---|---|---|---|
| `9ebe8db` | 69 s, growing | 281 | 189 / timeout |
| With a baseline that recovers and a window for each tenant | 61 s, growing | 294 | 87 / timeout |
| With fewer copies, pacing and no queued samples in the baseline too (`86afaa0`) | 1.0 s | 0 | 76 / 506 |
| With the budget for stalled reads (`1d5733f`), two runs | 0.6 s | 0 | 71 / 403 |

There were four causes, of which the list above had named two:

1. Baselines learned during the opening of the tenants, up to 30 times too high.
2. A server's whole window could collect in the slow link. Both are in [fill-scheduler.md](fill-scheduler.md#a-window-for-each-tenant).
3. Nearly every miss was sent three times.
4. Past 3 s, every read was abandoned and sent again. Both are in [duplicate-requests.md](duplicate-requests.md#copies-and-retries-in-a-queue).

I expected the first two to suffice, and they changed nothing at the tail. My first version of the stand-in's links also had the model's error, and showed queues of only 2.6 s.

**The first answer is bound by CPU and bytes.** With 2,000 MB/s of egress, 315 lost tenants kept 22 cores at 95% for 200 ms, or 13 ms each, stand-in and client included. The profile is flat: 45% kernel, 15% the ping thread, 13% the stand-in, and no function of the product above 4%. In the fleet, 2,400 first requests of 0.1 MB were also 150 ms of the whole egress. Neither was reduced. Smaller frames would cut the bytes, at a cost in compression.

None of this has run on real machines. The four false failovers of the second campaign did not recur; `leases-and-detection.md` has a probable cause.
