# Overload after the loss of a zone

## Problem
Among 600 servers, [a zone's loss](fleet.md) saturated the survivors, and 65 to 81% of first requests failed. The scheduler admitted only SQL, and everything else took the rest of the CPU.

## Method
A loopback campaign has nine servers in three zones, with one core for each zone, and 180 tenants of 200 MB. That is 30 lost tenants for each surviving core, as on the fleet. At 220 requests a second the servers use 37% of their cores before the loss, and their store gateways 10% more. This machine is slow: a request costs 4.8 ms in all.

```sh
pagefill-bench campaign --host 127.0.0.N ... --racks 9 --zones 3 --tenants 180 --rate 220 --history 20 \
    --applications tracker:200MB,shop:200MB,chat:200MB,mail:200MB --aging-writes 300 \
    --serve-arg=--worker-threads=1 --losses crash:15-35:zone
```

## What fed on itself
| Cause | Evidence, for one survivor | Change |
|---|---|---|
| A waiting client asked an observer every 75 ms, on a new socket while earlier questions were unanswered | 830 pings beside 200 requests a second, and about a third of the profile. It probably also exhausted the fleet's descriptors | One question at a time, and pings slow down with their delay (`5a5454f4`): 70 to 110 a second |
| Every tenant of a crashed server connected to it again | 100,000 connections a second on the fleet | A backoff of up to 1 s (`30d421e0`) |
| **A core was idle from its grant until its holder's task ran,** and a turn admitted 2 ms however long a pass took | With tasks 100 ms late, 7 requests a second ran and 177 were refused | Units shrink with the runtime's delay (`378fcf4c`) |
| Run-ahead's queue had the same fault | Passes waited 3.5 to 4.5 s | One starts for each 10 ms since a grant (`6c8ae69f`) |
| A refused client retried up to eight times | Five times the offered requests arrived | The wait doubles (`d2ff0b79`) |
| Every group lacked a member, and the majority lease lapsed on the busy runtime. Each read then cost a GET and a LIST | 2 or 3 lapses a second | It is renewed on the control thread (`8e47736d`): none in the 6 s sampled. A vote's timeout includes the runtime's delay (`5ffe5e33`) |
| Standby loads and moves started at once | 339 to 524 MB went to standbys in 20 s | They wait for spare CPU (`a9d889b1`): 83 to 252 MB |

## One signal
`CpuPressure` is the mean delay of a 10 ms timer and of the scheduler's queues. It is sampled only while requests arrive. Timers alone release its waiters, so none starves.

- The process's CPU share would miss neighbours and stolen time, and 100% is no harm while nothing waits.
- The store client subtracts only the timer's delay from its latencies, as a reply does not pass the queues.
- **Group repair is not paced.** `3b1e2bbe` started two jobs a second for each worker, and `d9bb533b` removed that. On four saturated servers, groups were whole again after 33 to 41 s, against 8. The drain failure that the removal's message also names is an older bug.
- Hand-backs are not paced beyond their standby load, since one saves a fill.

## Results
Failed requests in the 20 s after the loss, at a timeout of 5 s. Each row is one run beside other work, and all but the first lack LTO.

| Build | Other tenants' reads | Lost tenants' reads | First answers: median; failed |
|---|---|---|---|
| `a657a6ed` | 16% | 74% | 2,709 ms; 10 of 50 |
| The pings, the standby loads and the votes, with the store's new baselines; under `perf` | 37% | 66% | 4,360; 21 of 50 |
| And the backoff, the store's grants and run-ahead's queue | 23% | 58% | 2,461; 17 of 55 |
| And the units, the retries, the lease and the pace of repair | 0% | 54% | 2,119; 17 of 51 |
| The same without the pace of repair | 0.1% | 56% | 25 of 45 failed |
| The same without the units | 3.6% | 32% | 1,555; 4 of 49 |

**My wrong guess was that repair work caused the collapse.** Cutting the standbys' bytes to a quarter gained nothing. The queues that hand over through a wakeup mattered more: whatever delays the runtime also divides their throughput. The last row is better for lost tenants probably because run-ahead's queue still had that fault, and fewer admitted requests left it a faster runtime.

Release builds, with LTO. The machine's load changed between the runs, as the CPU before the loss shows. The first two ran side by side. No answer was wrong, and no live server lost a tenant in the last four.

| Build | CPU before | Other tenants' reads | Lost tenants' reads | First answers: median; failed |
|---|---|---|---|---|
| `a657a6ed` | 29% | 2.1% | 68% | 2,824 ms; 7 of 53 |
| `16a380d8`, with the pace of repair | 30% | 1.1% | 11% | 2,246; 0 of 54 |
| **`69eea0c4`**, without it | 37% | 2.2% | 27% | 1,374; 4 of 48 |
| The same | 38% | 4.5% | 55% | 2,651; 15 of 52 |
| The same, with a silent loss | 34% | 6.2% | 42% | 927; 9 of 51 |
| The same, at 110 requests a second | 28% | 0% | 20% | 3,091; 5 of 52 |

The takeovers of `69eea0c4` spanned 6 to 10 s. **The target of 1,000 ms is missed.**

## What stands in the way
The survivors stay at 100% CPU, and most of it is store requests. In a trace of 16 s, six survivors sent about 12,900:

| Requests | Share |
|---|---|
| Foreground reads of layers, which are mostly misses | 47% |
| Reads of the log's end and the manifest: takeovers, and reads whose vote was late | 20% |
| Fills and working sets | 15% |
| Commits, seals, revocations, leases and the rest | 18% |

One costs about 1.5 ms here, half of it in the stand-in's gateway on the same core. So these 800 a second take 1.2 of the 2 cores, on top of the 70% that the earlier traffic needs on two thirds of them. The load exceeds the capacity, and no order of work changes that. What could: fewer or cheaper GETs for a cold list or join, no probe for a late vote, and a refusal of cold requests before their run-ahead, as most failures are timeouts.
