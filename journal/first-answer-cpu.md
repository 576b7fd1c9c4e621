# Who gets the CPU in the first 200 ms

## Problem
After a rack loss at 44% CPU, 74% of the lost tenants' next requests were answered within 200 ms, and 31% of the writes. The limit is about 22 ms of detection and one store round trip of 30 to 80 ms for a read, and two for a write. The inheriting servers were [saturated](first-answer-timelines.md#what-remains-is-cpu).

## Method
```sh
pagefill-bench rack-loss --applications tracker:200MB,shop:200MB,chat:200MB,mail:200MB --racks 5 --cores-per-rack 2 \
    --store-cores 2 --client-cores 2 --tenants 120 --faults silent,crash,silent --rate 1250 --outage 1s
```
That gives 42 to 46% CPU without LTO, and about 85 samples of the mix. It is harsher than the full size: the three losses take 22, 28 and 35% of the tenants. The **idle runs** have `--rate 2 --miss-rate 0 --history 20 --faults silent,silent` and one class of first request. CPU is from `perf` on the survivors in the 200 ms after each fault, less their rate before it, for each lost tenant. Throwaway switches turned each change off.

**The machine was shared, with a load average of 50 to 190.** Two runs of one build gave 70 and 53% within 200 ms, so a single run's share shows only a large effect. The CPU figures of idle runs repeat within 0.2 ms.

## Where the CPU went
| ms for each lost tenant, at 1,400 requests a second | Before | After the first six changes below |
|---|---|---|
| Run-ahead | 7.4 | 5.4 |
| Store client | 6.0 | 6.2 |
| The request's own SQL | 1.6 | 0.9 |
| Everything else | 2.8 | 3.3 |
| The ordinary traffic of the same 200 ms | 22 | 22 |

The servers are saturated in both columns, so a saving lets later requests in. Standby loads, fills and logs did not show. A first answer passes between tasks and threads about 15 times, and the timelines show waits of 10 to 30 ms for single ones. So the order matters more than the sum.

## Changes
Shares and times of the mix are of single runs.

| Cause | Change | With; without |
|---|---|---|
| A ping's delay is counted in ticks, which ran on the saturated workers. Seals left at 200 to 300 ms, although their pages had come at 120 | Pings run on the control thread (`add41598`) | Median write 216 to 329 ms in four runs; 333, of 9 samples. Idle, no difference |
| Dozens of passes of run-ahead had a thread each, most of them for a few busy tenants | One pass for each worker, and the tenant with the fewest recent passes first (`fc147a10`) | p90 of the mix 324 and 460 ms; 589 |
| A first request opened two connections in turn, and parsed the schema twice | Up to 128 standbys of a server keep both open | Idle read: 1.7 ms of SQL and run-ahead; 3.0. First GET at 25 to 27 ms; 35. Peak memory the same within 3 MiB, for 12 standbys |
| A round whose leaves all had sketches was followed by a pass that found nothing | The request runs at once, unless it leaves its stream open | Idle read: run-ahead 1.05 ms; 1.6 |
| Two popular statements with one key looked like a certain sequence | A repeated statement teaches no rule | Predictions read 0.7 MB in an outage; 4.8, with all changes off. ORM pages 504 ms; 516 |
| Tokio uses its blocking threads in turn, so each job had a cold stack and heap | The thread that became idle last (`c94677e3`) | 70 and 53%; 68%. **No gain was shown.** It stays because the next row needs a pool |
| The kernel shares a core by thread, so SQL threads took most of it from the workers | For 300 ms after a peer's failure, later reads and passes run at nice 10 (`c48b2c47`) | 83 and 80%; 73 and 67%. Other tenants' median read in that second: 35 and 20 ms; 19 and 22 |
| Late pings raised a client's estimate of the round trip, and nothing lowered it after the load | It expires after 3 s (`e2fadd4a`) | Idle write: first store request at 21 / 31 ms (median / p90); 27 / 47 |
| At 600 servers a third of first reads waited for a takeover, many after the witness's 100 ms | That timeout grows with the mean round trip, to 300 ms (`736ecba2`) | Not measured by itself |

Three small changes were not timed alone: run-ahead looks for triggers once for each schema, a request's own statements are not predicted, and a response is decoded without tagged enums.

The queue of passes first needed two task wakeups for each pass, which on a late runtime allowed 10 a second. `6c8ae69f` fixed that.

**The sum is not established at this scale.** `a657a6ed` and `16a380d8` ran alternately twice, beside a full test suite, and gave 76 and 12% against 69 and 55%. [The manual](../docs/performance.md#losing-a-rack) has the comparison on a quiet machine.

## What failed
| Idea | Result |
|---|---|
| A turn admits 300 µs for each worker in place of 2,000, so that the backlog waits where it has an order | 72%, and 66 and 69% with low priorities: within the noise. With 60 µs, 56%, and other tenants' median read was 119 ms |
| Nice 19, with turns of 60 µs | 55% |
| Servers of one host count as separate hosts, so that the rule for a rack applies on one machine | 70%, and no faster writes |
| The client asks an observer together with its first ping | Not built. It saves 4 ms on loopback and 11 at 600 servers, and adds a question and a peer's ping to every `bucket` write |

## Two open questions
**Crashes do no more work than silent failures.** The profiles of both have the same parts. A returned rack owns nothing, so later losses fall on fewer cores: the survivors used 7.5 cores in the first loss here, and had 6 in the others. The full-size series has crashes first, third and fifth, which probably explains their tail. Its order was not swapped to confirm that.

**ORM pages are predicted, where the tenant has sent one.** They are 2% of a history of 50, so by calculation 36% of the tenants never have. With a page as every first request, at 24% CPU, half took 2 to 4 round trips and a fifth of the traced ones took 7 to 15. Single requests were not matched with their histories. A mean near 5 mixes both groups, and also counts rounds that the CPU's delay has spread out.

## What stands in the way
On `16a380d8`, in one idle run each, **a failover costs 7.4 ms of CPU for a read and 16.7 for a write**, against targets of 1 and 4. That includes detection and all three members. The first answers then take 86 / 128 and 153 / 231 ms (median / maximum of 61).

- **Wakeups.** In the builds without LTO, parking and waking threads was a third of an idle read and a quarter of a write. No function of ours has 2%.
- **A store request costs about 0.25 ms,** and a list or join sends 16 to 39. Of that time, new connections take a sixth, signing an eighth and the socket's write a ninth. A client of our own for ranged GETs might halve it, but would have to repeat the handling of endpoints, proxies and credentials. It was not built.
- **Sketches** are a third of run-ahead. Each missing leaf decompresses a chunk and decodes the leaves before it, so less needs another format.
- **A write has almost no slack.** Even idle, 10% take over 200 ms. Detection, the slowest of its reads and the seal's PUT leave about 50 ms at the median, and none at the store's worst latency.
- **A busy lost tenant** sends dozens of cold requests in those 200 ms, at about 5 ms each. Priorities put the first ones ahead only on threads: the workers' run queue is still in arrival order.
