# Losing a rack on real machines

The problem: do the mechanisms that work on one machine hold with 600 servers, 42,000 tenants and over 2,000 of them lost at once? [hot-key-figures.md](hot-key-figures.md) has the method and the current figures. This file has what went wrong on the way, over three campaigns; [the third](#the-third-campaign) measures the replica groups. No run returned a wrong answer. Before the scheduler changes, the large fleet refused one write with 503 and had two false failovers in its first run.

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

Its figures, for 42,000 tenants of 20 MB to 1 GB, were a cold read of 170 / 427 ms by crash and 186 / 425 silently, and a hot read of 108 / 242 and 118 / 255. `routing.md` has the changes. Idle CPU fell from 9.4 to 2.9%, and the medians by 40 to 70 ms. The silent p99 fell from 541 to 425 ms, and the crash p99 **rose** from 340 to 427.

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

The stand-in's `--link-shares` and the `failover` benchmark reproduce the overloaded link with 60 servers on one machine, in about two minutes. One link of six has 7 MB/s:

```sh
pagefill-bench failover --templates 20MB,50MB --aging-writes 300 --lost-servers 6 --survivors 54 --racks 9 \
    --tenants 240 --other-tenants 900 --total-mb-per-s 127 --store-arg=--link-shares=24,24,24,24,24,7 \
    --kinds cold-read,hot-read --rate-scale 0.3 --miss-rate 100 --warm-up 12s --duration 25s --samples 1 \
    --serve-arg=--retention=0s --serve-arg=--worker-threads=2
```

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

## The third campaign

The first two were driven by hand: an operator started the processes and injected each fault, and one run never started. `pagefill-bench campaign` is now one command that every host runs with the same timetable. Figures below are median / p99 in ms. Unless stated, they are of 24 servers of 8 cores and 6 shards with 1,200 MB/s, holding 1,680 tenants of 200 MB in six schemas.

### The design of the campaign

| Question | Options | Choice |
|---|---|---|
| How hosts agree on a step | A coordinator that sends commands; barriers in the store; a fixed timetable | The timetable. It wastes 20 to 70 s of slack in each run, and nothing can wait for a host that never reports |
| Whose clock | Each host's; a reference that is probed before each fault | The reference. One host's clock was 7 ms off, a quarter of a hot read. A host sent its last signal 0.3 to 5 ms after the scheduled instant |
| Complete owners | Fill all tenants first; pause the fill | Paused. Filling 336 GB takes 150 s of the whole egress before each run, and 8 TB fit on no test fleet |
| Cold keys in the background | For every tenant; only for lost ones | Only for lost ones. On paused owners, a tenth of cold lists and joins would be thousands of store requests a second that complete owners never send |
| The hottest tenant | Pooled with the others; apart | Apart. It sends 500 of 1,380 requests a second, so the row of "tenants that lost a peer" had a median of 60 ms whenever it was among them, and 13 otherwise |
| False failovers | A new epoch; a new owner; the servers' own list of takeovers | The list. An owner now seals to replace a peer, and the rebalancing moves 50 tenants in 12 s, so the first two counted healthy events |

The old held-out schema had been timed and read, so it became the ordinary schema `orm`, and a new one was written.

### The roofline of the first 300 ms

The conditions are 0.7 MB/s of egress and a quarter of a core for each lost tenant. All first requests arrive at once, so each 7 kB for a tenant queue for 10 ms, and each 1 ms of CPU for 4 ms. Requests do not bind: one tenant's prefix takes 350 at once, and the shards were 30% busy.

| `5647c01`, above the rate before the fault | Requests | kB | CPU, ms | Egress at the roofline | CPU at the roofline |
|---|---|---|---|---|---|
| Hot read | 11 | 52 | 7.6 | 74 ms | 30 ms |
| Cold indexed read | 18 | 126 | 12.4 | 180 ms | 50 ms |
| The ordinary mix | 17 to 21 | 129 to 207 | 13 to 19 | 185 to 295 ms | 50 to 75 ms |

So bytes alone ruled out 200 ms for a rack, before any round trip. The request logs divide the medians as follows.

| Step, in ms | Hot read, `5647c01` | Hot read, `0d2f97a` | Cold read, `5647c01` | Cold read, `0d2f97a` |
|---|---|---|---|---|
| From the fault to the standby | 24 | 19 | 23 | 22 |
| Proof that the standby is current | 62 | 5 | 64, beside the first page | 7 |
| Pages | 0 | 0 | 55 | 65 |
| SQL, and the reply's two hops | 4 | 4 | 3 | 3 |
| The whole request | 93 | 30 | 147 | 100 |

Of the first step, 3 ms are the benchmark's allowance for clock error, about 5 the client and its hop, 10 the router's detection, and 3 the next hop. A crash is detected no sooner than a freeze, because Linux frees a killed process's memory before it closes the sockets.

### Each change by itself

One run of four losses for each commit, on the same machines: the ordinary mix twice (about 600 samples), cold reads (400) and hot reads (490). A p99 of so few samples moves by 100 ms between runs; the share within 200 ms is steadier.

| Commit | Change | Ordinary | Within 200 ms | Hot read | Cold read | Hot write | Requests; kB for the mix, first loss |
|---|---|---|---|---|---|---|---|
| `5647c01` | | 99 / 367 | 80.0% | 99 / 181 | 147 / 256 | 226 | 22; 219 |
| `7f6b9b1` | Fixes, and gating by read set | 107 / 314 | 80.1% | 103 / 209 | 162 / 244 | 217 | 22; 179 |
| `d29abb9` | Replica groups | 39 / 387 | 83.5% | 41 / 174 | 143 / 220 | 229 | 8; 151 |
| `6659255` | Lookup hints and frames of 4 KiB | 35 / 411 | 92.4% | 40 / 104 | 105 / 207 | 178 | 9; 92 |
| `7718eeb` | The store client's rewrite | 39 / 294 | 91.0% | 37 / 80 | 106 / 204 | 179 | 7; 49 |
| `0d2f97a` | A shorter takeover timeout; row hints | 36 / 328 | 97.1% | 30 / 45 | 101 / 208 | 125 | 7; 79 |

The hot write is a median. Its result was my wrong guess: I expected the commit inside the seal to save it a round trip, and `d29abb9` gained nothing. The logs showed the seal with its commit taking one PUT, as designed, but the decision to take over coming 64 to 350 ms after the fault. The timeout was 45 ms plus three times the longest recent silence of any peer, and on virtual machines that is tens of milliseconds. With 30 ms for a silent rack, the write reaches SQL at 48 ms.

The groups left the hot read's p99 at 174 ms, because standbys of `wide-rows` were at their 8 MiB and missed. `6659255` made room for four times as many hot pages there.

The store client's mechanisms, turned off in `7718eeb`, with two losses each:

| Off | Ordinary | Cold read | Its requests | Misses before the fault | Under the fill | Throttled requests |
|---|---|---|---|---|---|---|
| Nothing | 34 / 269 | 100 / 183 | 8.7 | 62 / 91 | 76 / 141 | 62 |
| Immediate hedging, and the background's yield | 38 / 252 | 107 / 207 | 5.3 | 74 / 103 | 87 / 143 | 0 |
| Each tenant's window, and the limit on hedging in a failover | 34 / 301 | 97 / 185 | 9.0 | 62 / 92 | 72 / 134 | 925 |

### What stalled the rehearsals

600 servers on 24 hosts, and then 576 on 48, failed repeatedly before any measurement, for reasons that a small cluster does not show.

1. **A shard ran out of descriptors.** Each server's start-up probe sends about 40 requests at once to one prefix, and the gateways kept every connection: 24,000 on one shard, against a limit of 20,000. The last host's servers then exited. I first blamed a burst of handshakes and staggered the starts, and then restarted the servers that exited; neither helped.
2. **A bound of 128 idle connections made it worse.** Between shards, bursts of copies opened and closed connections until no local port was left. Limited to gateways, it cost each of them a core, and opens timed out. An idle timeout of 8 s replaced it (`044b507`, then `ec12855`). That failed too, because one cold join opens over 100 connections and a shard holds the sum of every gateway's recent peak. Gateways now have both the timeout and a bound of 96, which is cheap at six servers a host (`9c1efa6`).
3. **2,048 concurrent opens** were too many for those hosts. The setup now keeps one in flight for each server, and at least 512.
4. **The setup of 40,000 tenants of 200 MB moves 340 GB**, 8.4 MB for each tenant's owner and standby, so it needs 7 minutes at 2,000 MB/s. A late setup now skips only the losses that it overlaps.
5. **Deleting sparse files took over a minute** on ext4 with online discard. It held back the servers' reports, so CPU figures of the first runs lack some hosts, and a killed server kept its port for seconds. Reports are now written first.
6. **A closed loop of cold joins collects at the slowest shard.** With 576 in flight, that shard got tens of thousands of connections and stopped answering, in two rehearsals. The setup now keeps 128 in flight.

The first of those two also found a defect of the product. Servers whose lease listing failed saw one peer with access to the store and gave up their tenants: 4,002 times, for 106,757 step-downs. With the rule changed to a majority of peers and a second prefix, the same overload caused 256.

No rehearsal reached a measured loss at full scale. The nearest had 192 servers, so the first loss among 600 was the final run.

### The final figures

[hot-key-figures.md](hot-key-figures.md) and [docs/performance.md](../docs/performance.md) are of `e674704`, and their "previous release" is `5647c01`. All runs were made at the same time, on 205 machines that share physical hosts. The same baseline was slower there than in the table above (109 / 625 for the mix, against 99 / 367), so compare figures only within a series.

| Request | Target p99 | `5647c01`, 24 servers | `e674704`, 24 servers | 600 servers, 200 MB, first loss | 600 servers, 20 MB, six losses |
|---|---|---|---|---|---|
| The ordinary mix, first loss; first two | 200 | 101 / 607; 109 / 625 | 40 / 276; 44 / 541 | 71 / 326 | 70 / 463 |
| Hot read, first loss; fourth | 40 | 89 / 165; 109 / 535 | 32 / 231; 37 / 649 | 50 / 134 | 53 / 208 |
| Cold read, third loss | 160 | 160 / 426 | 107 / 303 | 130 / 319 | 120 / 706 |
| Hot write, first two losses | 150 | 320 / 931 | 127 / 541 | 161 / 362 | 163 / 747 |

Medians fell by a third to two thirds, and every p99 target is missed.

**Repeated losses got worse than before.** Lost tenants whose standby had not loaded, 12 s before each of four losses:

| Build | First | Second | Third | Fourth | Hot read p99 at the fourth |
|---|---|---|---|---|---|
| `5647c01`, three runs | 0 | 0 to 29 | 0 to 30 | 29 to 67 | 176, 187, failed |
| `0d2f97a`, one run | 0 | 3 | 17 | 78 | 45 |
| `e674704`, three runs | 0 | 0 to 27 | 38 to 116 | 103 to 201 | 553 to 743 |

The slow hot reads were on returned servers that were standbys with no pages yet; an FTS5 lookup then waits nine times. Hints raised a standby's download from 1.2 to 4.5 MB, and a later change bounded index downloads in flight to 8 MiB a server. The rebalancing also moves whole tenants to a returned rack over the same links. These three were not separated, and the two series ran on different machines. The first thing to try is to load standbys before any fill or move. [standby-reload.md](standby-reload.md) separates them, and loads standbys from their owners instead.

**The fleet of 200 MB tenants collapsed at its fourth loss.** Failovers from live servers were 2 to 25 in each 10 s until the fifth loss, then over 100, and about 2,000 from the sixth on. Shard 16 was the first to run out of descriptors, seconds after the fourth fault. The servers' machines were then at 95% CPU, with the tunnels taking over a core. Servers of returned racks exited again and again, as their start-up probe timed out. Disks had 16 GB free, but moves "for lack of disk space" were running, since placement counts the pages that paused fills will need. I stopped the run and repeated it with tenants of 20 MB, whose setup is half as long. That run stayed healthy through seven losses, which points to the volume of standby loads and fills, not to the number of servers.

**False failovers are more frequent:** 16 in 12 losses among 24 servers against 2 for `5647c01`, and 1 to 26 for each loss among 600. They cluster on a few machines, such as one with 12 of 25 in 10 s, and the takeover timeout is shorter than it was. I did not trace them to pauses of those machines.

**The hottest tenant overloads.** Its template is `overflow`, whose lists and joins return 400 kB, so it alone moves about 80 MB/s through one machine's tunnel. That is a harsh accident of the size ranking, and part of the noise in every run. In the held-out schema it failed half of its requests, which was not traced; that schema has now been timed, in one campaign and one `cold-open`.

Mistakes in the method:

- One run reported 651 false failovers. A status request of the overloaded tenant had held that loss's measurement for 40 s, so it counted the next two racks' real takeovers; 3 were false. Its fills were not paused either, which the manual notes for the rows of transactions, lists and hot writes.
- Losses 24 s apart measure recovery as much as the first answer, and the hot and cold reads always came last. Their p99 should be measured again as first losses.
- `5647c01` failed 3,709 reads of written rows in one run, and the held-out run 3,595, because waiting requests delayed the read-back until the servers had stopped. The long-tailed run failed 145 on its overloaded tenant. Those rows are unchecked.
- One of the eight clients did not record the fourth loss of the 200 MB fleet, so that sample lacks an eighth of the lost tenants.
- The run with one read limit for the bucket was dropped to pay for the second large run. No tenant was larger than 2 GB.

## The fourth campaign

It followed the work on [standbys](standby-reload.md), [overload](store-overload.md) and the [busy tenant](busy-tenant.md), and had 16 machines for 12 minutes: three runs back to back, none repeated. [hot-key-figures.md](hot-key-figures.md#a-rack-among-12-small-servers) has the figures, where the recent build is `85beed4` and the earlier one `e674704`.

| Ordinary mix, median / p99 | Loss 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Lost tenants, `85beed4` | 111 | 152 | 207 | 251 | 297 | 335 |
| `85beed4` | 345 / 774 | 234 / 968 | 119 / 546 | 128 / 344 | 115 / 408 | 167 / 487 |
| `5647c01` | 132 / 846 | 137 / 847 | 220 / 842 | 261 / 841 | | |

**My mistake was the size of the machines.** I halved the servers' cores and the number of clients, and kept the hottest tenant at 500 requests a second with replies of 400 kB. Reads of all tenants had a median of 27 ms on `5647c01` before any fault. From the third loss on there were also more than the 4 lost tenants a core that the target allows. So the run measures an overload, and only the held-out schema's first loss (43 / 358) compares with the earlier series.

**In that overload the new build was worse for the hottest tenant, and at the first two losses for all.** The store throttled 75,875 requests, against none, and that tenant failed 57% of its requests, against 11%. Its standby's log shows reads that waited 3 to 20 s for pages while the owner was alive. A router copied a read to the standby after at most 12 ms of silence, and the pings of a saturated owner are always later than that. So the standby ran the tenant's whole read load with 2% of its pages, on the same prefix as the owner. Why `5647c01`, which has the same hedge, was not throttled is not known. A likely difference is that a standby now runs a read while it confirms it, and that requests which wait for pages no longer hold a thread, which had limited them.

Our checks had missed it because the test of a slow owner checks only that no read fails.

| Option | Verdict |
|---|---|
| No hedge while replies from the owner arrive | At 40 requests a second for each router, the gaps exceed 12 ms |
| The owner's longest recent silence | One stall would delay its failover by that much for many seconds |
| Cancel the copy when the owner answers | It removes the long waits, but not the page reads that were sent. Not built |
| **Twice the owner's own mean round trip, up to 100 ms, with each sample capped at three times the mean** (`1d6a628`) | Chosen. One stall of 300 ms leaves the timeout at 12 ms |

In virtual time, with an owner that answers in 20 to 70 ms, copies fell from 200 of 200 reads to at most 10. The cost is up to 100 ms more for the first read if that owner then fails silently. On six cores of an overloaded machine, three alternating runs of `failover --templates overflow:200MB --ordinary-traffic` made 341, 271 and 264 store requests a second before the fault without it, and 93, 159 and 230 with it. Requests that failed before the fault fell from 75, 26 and 0 to none. The machine's load fell during those runs, and both builds still refused requests after the fault, so that is weak evidence. It has not run on real machines.

Left open:

- In the held-out run, the hottest tenant's misses waited up to 18 s once its fill was paused, with no throttling. Its 50 cold requests a second probably need about as many reads as one tenant may have in flight. An unpaused fill should end that; it was not tried.
- "Lost tenants without a standby", 12 s before each loss, were 271 of 1,353, against 121 of 743 for `5647c01`. The listing comes 2 s after a rack's return. The held-out run had 3 of 349 at its second loss, so standbys still load slowly when the machines are saturated.
- Owner and standby lost together took 1,513 ms for a read and 2,832 for a write, with a third of the servers gone and 11 lost tenants a core. That is no test of the shorter wait for a silent rack.
- Half of the store's egress was idle during the last fill. The limit was not traced.

The power-loss run was repeated on `85beed4`: three cuts each of one, two and all members, 7,368 acknowledged writes and 26,166 reads, and no violation.
