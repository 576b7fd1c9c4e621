# Backlogs of misses beside an idle link

## Problem
In the second and third seconds after a rack loss, 15% of the lost tenants' reads failed on `0d477fbe`. At [600 servers](where-the-time-goes.md), fills kept a queue of 160 ms and starved the working sets.

## Method
This reproduces the failures on 14 cores in about 70 s. It loses 20 to 35% of the tenants at once, so it is harsher than the full preset.

```sh
pagefill-bench rack-loss --applications tracker:200MB,shop:200MB,chat:200MB,mail:200MB \
    --racks 5 --cores-per-rack 2 --store-cores 2 --client-cores 2 --tenants 180 --rate 1100 --faults crash,silent,crash
```

A throwaway patch logged each GET's time in the queue, its latency and its windows, and each server's timer lateness and CPU use. The builds had no LTO, and the machine's other cores were saturated. The model is that of `pagefill-store`'s `scheduling` tests.

## Causes
At 1,500 requests a second, about two thirds of the errors were the refusals of `500a2ffb`, and nearly all others were refusals for the CPU. **The egress was a third used and had no queue.** The refusal only reported backlogs that the store client had built itself, while every survivor was at 100% CPU and its tasks were 20 to 100 ms late.

| Evidence | Cause | Change |
|---|---|---|
| Tenants with no window waited 2.5 s in the queue, for replies of 90 ms | Each admitted waiter woke the next. A lane then admits a few requests in each pass of the runtime, about 100 a second, and new requests queue behind them | The task that makes room admits the waiters (`bb6246e8`) |
| Busy tenants' windows were at their minimum of 24 kB | A GET's latency rose by 1.5 to 2.5 times the timers' lateness, which looked like a queue | Twice the lateness is subtracted (`56f930ce`) |
| A returned server had a baseline of over 156 ms, and misses then took 530 | It had learned the baseline in the burst. See below | `a9badebb` |
| Requests with 5 s left were refused behind a wait of 1 s | A fixed threshold | Half of the remaining time; queued misses without a waiter are cancelled (`e512cdc2`) |

A sent miss is never cancelled: on a slow store, its pages are what lets a repeated request succeed.

## Results
Lost tenants' reads in the second and third seconds, as median / p90 in ms and the share that failed. Each cell is one run, and all have the new baseline.

| Switched off | Neighbours as they came | Quiet cores, with the later changes below |
|---|---|---|
| Nothing | 686 / 2,347; 0.4% | 193 / 1,521; none |
| All CPU rules and the direct admission | 2,074 / failed; 23% | |
| The direct admission | | 166 / 2,180; none |
| The subtraction | | 172 / 1,606; none |
| The background's limit of 12 MB/s under CPU pressure | | 138 / 757; none |

**The right column does not separate the changes,** and shows no gain from the background's limit: at this egress a server's fill gets 1 to 4 MB/s anyway. Each has a test in virtual time that fails on the earlier client. Cancellation and the end of immediate hedges under CPU pressure were not timed by themselves.

The release builds ran alternately with seeds 0 to 2, each with its own client. `16a380d8` has other changes too, such as fewer pings.

| Reads in the second and third seconds | `a657a6ed` | `16a380d8` |
|---|---|---|
| Lost tenants: failed | 10%; 25%; 8% | None |
| Their median | 191; 1,152; 158 | 331; 147; 115 |
| Their p99 | Failed | 3,596; 1,677; 396 |
| Other tenants' p99 | 396; 1,536; 677 | 1,148; 290; 410 |

In one loss of `16a380d8` with `--outage 25s`, no request failed. The egress was 94% used with a queue of 9 ms at the median, and the lost tenants' reads took 73 / 250 ms (median / p99) until second 10, and 8 / 180 after it.

## The baseline
Three scenarios in the model, as miss p99 in ms beside the fills. It is 80 when idle.

| Scenario | Flaw | Before | After |
|---|---|---|---|
| Learned behind 100 ms that the fills then replace | A discarded baseline was learned again behind the same queue, and samples between calibrations cancelled the evidence | 126 to 204 | 95 to 99 |
| Learned in a failover's burst | It could not fall for 5 s | 723 to 729 | 98 to 103 |
| Servers take turns to fill | An idle server learned the others' queue, and then added its own | 128 | 102 |

| What failed | Why |
|---|---|
| Moving the baseline to the mean of the contradicting samples | An error downwards starves the fill, which then yields no samples to correct it: 1.2 MB/s. That mean is now only a ceiling on a new baseline |
| Following only calibrations from 64 samples on | Too inexact: a busy tenant's p99 was 278 to 517 ms in six seeds, against 270 to 362. It is 256 now |
| Counting a sample by the state at its reply | That dropped the slow replies in flight, and two tests of shares failed |
| Correct baselines behind a queue of seconds | Windowed tenants got less than the others, and timed out. A window now allows 96 kB a second at any latency |

## Working sets before fills (`f5ce78b6`)
The weight of 4 to 1 holds only within a server. With a third of 30 servers loading working sets, those got 13% of the link in the model, about as at 600 servers.

| For a minute after a failure | Working sets' share | Miss p99 | |
|---|---|---|---|
| Their target is higher by 0.05 | 30% | 92 | |
| The same, and the fills' is lower by 0.02 | 39% | 92 | With 0.03, a lone fill fell to 3 MB/s |
| **Higher by 0.1** | 50% | 94 | Kept |

A target for miss windows that is higher by 0.05 cut a busy tenant's p99 from about 300 to 210 ms, but misses and scans alone then kept too long a queue. It applies only while the server has background reads.

## Paths that are slow at any load (`ea3f0fe5`)
With idle links and two of twelve paths 60 to 120 ms slower, loads collect on those paths, and the server's window falls to its minimum. Cells are MB/s for a server after 45 s, with 4 and 30 concurrent loads, and the p99 of the test in which a link really is saturated, whose limit is 160 ms.

| Rule | 4 loads | 30 loads | Saturated link |
|---|---|---|---|
| The earlier baseline; the new one | 0.0; 0.1 | 0.1; 0.2 | Passes |
| A floor of 256 kB for the server | 0.1 | 0.2 | 160 |
| **128 kB, and 8 kB for each tenant** | 1.4 | 11, and 2.3 in the 15 s before | 150 |
| 128 kB, and 16 kB | 3.3 | 15 | 208 |
| 64 kB for a tenant whose replies stay slow under a minimal window | 2.3 | 4.0 | 1,459 |

The last rule mistakes a real queue for a fixed delay, and then maintains it. A tenant cannot tell them apart from its own replies. That needs a baseline for each path, from calibrations in which such tenants pause, and was not built.

## What stands in the way
- **CPU.** With no failed request, the busiest lost tenants still take 0.4 to 1.6 s at the median, while their GETs queue for under 120 ms at p90 and take 80. Their servers are at 100%, and two of them often land on one. A profile of the survivors is flat: the store client has about 12% before its system calls, run-ahead 8%, and peer links 13%.
- **Other tenants' misses miss the target of 1.25 times idle.** In that long loss they took 79 / 118 ms (median / p99) until second 10 and 75 / 172 after it, against 55 / 110 before, from 65 to 243 samples. In the short losses their median was 102 to 125, and their p99 385 to 678. In the model, which has no CPU, their p99 is 1.2 to 1.3 times idle.
- Predictions read 5 MB in a loss, of which clients used 5%.
- A long fill on a server that stays saturated was not measured.
