# Admitting requests that miss pages

## Problem
[Bug 362](bugs/362-overload-times-out.md). A cold list costs about 6 ms, most of it for its 20 store reads on the async runtime. The scheduler saw 0.3 ms of that. The rest waited in two queues of run-ahead, which refused nothing, and which started 100 passes a second for each worker however late the runtime was.

## Design
**A pass of run-ahead is a resource of the scheduler,** and run-ahead's queues are gone. One pass runs for each worker, and three for a tenant. Its cost is its thread's CPU time, and 250 µs for each page that it requests. Tenants get equal costs, and first answers go first. A pass that takes over 10 ms lets the next start, but a tenant has only three threads for them.

**A pass keeps its permit for one turn of the runtime for each 2 ms of its reads.** So cold requests start only as fast as the runtime finishes their work, and no rate is configured.

**A request is refused at its first miss,** by the predicted wait of its pass:

| Request | Longest wait |
|---|---|
| One of a tenant's first four on this server | Half of its remaining time |
| Another, in a queue that is under 5 s old | 1 s, or a quarter of that time |
| Another, in an older queue | 250 ms, or a quarter of that time |
| A prediction, or a prefetch beside another wait | 100 ms; it is then skipped |

**Turns shrink on a late runtime.** A request's estimate omits its vote, its commit and any run over 300 µs, and was 30 times too low for a mixed load. Turns also grew with the runtime's delay, so that they never filled, and requests spent seconds in `gate_ms`. Beyond a delay of 8 ms, estimates now grow with its cube. A tenant's recent misses order it behind others.

**Each queue keeps a minimum rate,** since [other work can make the runtime late](cpu-pressure.md). That rate follows the CPU time that the process gets. First answers follow the wall clock. Units are computed at the grant, as a burst is queued before the runtime is late.

**A short overload is queued, and a long one refused.** The turn queue accepts a predicted wait of 2 s for the first 4 s. That limit then halves in each second, down to 100 ms.

## Results
Each cell is one run, and times are median / p99 in ms. Release builds without LTO ran on a quiet machine, unless a row says otherwise. "Before" is `ac96e3d5`, the parent of the change, or `d613e2b9`. "After" is `daef198f`, which also has other changes to detection and to standbys.

The traffic of `zone_loss_times_out_without_refusal.py` has no driver, so nothing is hedged or retried:

| Load | Before | After |
|---|---|---|
| One core at three times its capacity; debug builds on a busy machine | 77% time out; 101 answers a second, in 4,709 | None times out; 133 a second, in 295 / 512; refusals in 6 / 21 |
| A zone's loss at 46% CPU: first answers | 150 / 456 | 128 / 316, none failed |
| There, seconds 12 to 24: lost tenants; others | 185 / 4,927 with 17 timeouts; 111 / 1,682 | 142 / 465; 45 / 310. None failed |
| There, seconds 0 to 12: lost tenants | 463 / 4,592, with 5 timeouts | 251 / 1,797, with 5% refused |
| At 62 to 67% CPU: first answers | 202 / 3,615 | 296 / 1,000, none failed |
| There, later: lost tenants | 90% time out; 60 answers a second | None times out; 323 a second, in 244 / 623; 46% refused, in 14 / 40 |
| There, later: others | 1,304 / 3,205; none refused | 119 / 374; 24% refused, in 14 / 42 |

`rack-loss --rate 900` has the drivers. With four schemas of 200 MB, its busiest rack is overloaded for the 3 s of each outage. Two seeds ran side by side:

| Delay from which turns shrink | First answers within 200 ms; their p90 | Failed reads, of about 8,400 |
|---|---|---|
| Before | 80 and 62%; 243 and 434 | 4 and 8 |
| **8 ms** | 82 and 72%; 229 and 314 | 32 and 62 |
| 16 ms | 72 and 57%; 311 and 379 | 17 and 17 |
| 32 ms | 75 and 52%; 347 and 448 | 4 and 22 |

So **first answers are faster at the cost of more failed later reads** on a server that is overloaded for seconds. Those reads took over 3 s at p99 before too.

## What failed
| Attempt | Result |
|---|---|
| Only the queue of passes | Other tenants still took 1,243 at the median, in `gate_ms` |
| Turns that shrink by the process's own CPU time, not by the wall clock | With four workers on a core, the runtime was 43 to 88 late and requests timed out |
| A gap of 500 µs between arrivals still ends a turn | A saturated runtime spaces arrivals further, so the queue often never formed, and the delay stayed at 150 |
| Refusing every arrival from a wait of 750 ms until the queue is empty | 155 failed reads in a rack's loss, against none before |

## A zone's loss among 600 servers
`1e200862` had the queue of passes and the first version of the turns. 37% of its first requests failed, nearly all by the client's timeout. The survivors' machines were 93% busy, while they moved 3,200 MB/s for standbys and 1,200 for fills and maintenance. Those rates now fall to an eighth while a request waits 200 ms, or the runtime is 67 ms late, within 30 s of a peer's failure. They are not cut for longer, as a fill may be what ends the overload. **Its gain was not measured.** Bug 366's case still loads 64 and 66 of 66 standbys within 8 s.

Eight failed first requests were drawn at random. Seven had a read of their tenant's pages by 0.2 to 2 s, and all waited for or overlapped a takeover of 1.9 to 4.6 s, whose store requests took about 60 ms each with gaps of up to a second between them. So they waited for a late runtime, in work that the scheduler does not admit. Four were reads with no logged answer of a follower, probably because its vote had timed out. Reporting such a timeout as `OVERLOADED` would not shorten it, so the drivers were not changed.

## What is left
- **Lost tenants' reads after a rack's loss** took 95 / 599 in the first second and 96 / 2,683 in the next two, with 16 servers, 512 tenants of 200 MB and 4,200 requests a second. The slow ones were of the busiest tenants, at up to 131 requests a second, and one server had four of those. They waited for turns and passes, and only about 100 for pages. With six servers of three cores each and 1,500 requests a second, the p99 was 263 and 183. So the cause is the CPU of the server that inherits several busy tenants. Placing standbys by request rate was not tried.
- Other tenants are refused too once their own requests exceed their share. Fills keep their 12 MB/s on each server meanwhile.
- With four servers on one core, at three times its capacity, an earlier build had 13% timeouts in the first 4 s and 0.5% later, and refused half of the first answers. That was not run again.
- A store read's cost is an estimate by pages. The reads of a live connection's own misses, as in a scan or an interactive read, are not paced by this queue.
