# Scheduling the fill against misses

[store-client.md](store-client.md) tells which of these parts survived an ablation.

## Problem

Bytes in flight queue in the network, where a local priority queue cannot reorder them. With the scheduler off and eight 64 MB reads outstanding on a 1 Gbit/s link of the stand-in store, miss p99 went from 78 ms to **7,320 ms**. With 64 such reads (model), 152 misses hit their 10 s timeout.

The goal is miss p99 within 1.25x idle with links at least 80% used, with no configured bandwidth, on a server's own link and on one that hundreds share. That allows about 15 ms of queue. The only signal is first-byte latency, whose noise (uniform over 30-80 ms, deviation 14 ms) is as large as the delay to be measured.

## Method

`cargo run --release -p pagefill-store --example fill_contention -- --help`. Misses are 4 KiB, open loop, and every byte read is checked. All servers start to fill at the same instant, and p99 and link use include that start. Runs last 30 s unless stated. "Stand-in" is HTTP on loopback. "Model" (`--virtual-time`) is a separate implementation of FIFO links with a 6 MiB window for each stream. Model figures are one seed unless stated. The machine was shared (load average 30-135 on 32 cores) during the stand-in runs. Nothing here was measured on Amazon S3 or on a real congested network.

## Controllers

Model; each cell is loaded p99 over idle p99, and link use. Links are in MB/s.

| Servers, link | LEDBAT rule (`9351245`) | AIMD (`b8a74b2`) | Proportional (`98a1d57`, kept) |
|---|---|---|---|
| 1, 125 | 1.37x, 95% | 1.16x, 75% | 1.35x, 90% (mean of 6 seeds: 1.20x, 91%) |
| 1, 1,250 | 1.10x, 91% | 1.02x, 10% | 1.07x, 92% |
| 1, 125, long tail | 1.12x, 81% | 1.05x, 29% | 1.17x, 92% |
| 20 share 500 | 1.25x, 99% | 1.08x, 91% | 1.15x, 94% |
| 200 share 1,250 | 6.1x, 100% | 1.19x, 93% | 1.20x, 94% |
| 600 share 2,500 | 10.7x, 100% | 1.24x, 92% | 1.26x, 94% |
| 200 share 250 | 31x, 99% | 1.51x, 91% | 1.25x, 93% |
| 100 share 1,250, long tail | 2.2x, 100% | 1.02x, 93% | 1.19x, 95% |
| Slowest of the 600, over the mean | 0.95 | 0.41 | 0.12 |

1. **LEDBAT rule:** minimum of 8 samples less the minimum of all, no pacing, whole reads. It cannot go below one read in flight, which 200 servers already find too much. Its column therefore measures the absence of pacing and division as well as the filter. `b8a74b2` removed it.
2. **AIMD** on each round's mean, with the same pacing, division and baseline as the winner. Noise triggers decreases, so a lone server stays far below its link. It is the fairer of the two among servers. `98a1d57` removed it.
3. **Proportional:** every sample moves the window's logarithm by a small gain times (target - inflation), where inflation is ln(latency / baseline), clipped at 0.8. Being linear, the rule averages noise over one server's samples and over all servers on a link. A ramp term (0.4 a round trip) ends when a round shows significant delay and returns after rounds without.

The third was chosen because it alone is near both goals in every row. Unfairness among servers is the price; the link stays full, and slow servers take over as fast ones finish.

## Results against the stand-in

| Case | Idle, loaded p99 (ms) | Ratio | Link use (first 5 s) |
|---|---|---|---|
| No scheduler, 64 MB reads, 20 s | 78, 7,320 | 94 | 84% |
| 1 Gbit/s, three runs | 78; 90, 90, 96 | 1.15, 1.15, 1.22 | 87-91% (74-79%) |
| The same, duplicates off | 83, 99 | 1.20 | 90% (81%) |
| The same, long tail | 82, 96 | 1.17 | 87% (68%) |
| 10 Gbit/s, one tenant, 20 s | 79, 85 | 1.07 | 94% (78%) |
| 20 servers share 250 MB/s | 78, 93 | 1.19 | 93% (78%) |
| 100 share 500 MB/s, three runs | 78; 93, 99, 122 | 1.20, 1.27, 1.57 | 89-94% (70-81%) |
| 100 share 1,000 MB/s, one prefix | 79, 99 | 1.26 | 86% (49%) |

The three runs with 100 servers ended at load averages of 39, 83 and 65; they need repeating on a quiet machine. In one prefix the fleet settled at 3,013 requests/s of 3,500, with 20 a second throttled and no failed miss. In the model with a 2,500 MB/s link, about 1% of requests are throttled in the first 30 s, so p99 falls on either side of a retry (1.24-1.73x); over 90 s it is 1.23x.

## What each part gains

Model, with one part removed from an earlier tuning of the proportional rule.

| Removed | Case | With | Without |
|---|---|---|---|
| Division of reads | 1 server, 125 | 1.18x, 91% | 1.19x, 68% |
| Division of reads | 200 share 1,250 | 1.19x, 94% | 1.91x, 81% |
| Calibration | 50 share 300, 300 s | 90 ms | 619 ms |
| Higher target for small windows | the same; slowest server over the mean | 0.58 | 0.05 |

**Division.** A read is sent in parts of a sixteenth of the window, 32-256 KB at the least. Parts arrive evenly and give more samples. They cost requests: about 230 a second at 1 Gbit/s instead of 80, and 24,000 a second for 600 servers on 2,500 MB/s. A 503 doubles the part size, and only lowers the window once parts reach 1 MB, because the limit is on requests.

**Calibration.** A baseline learned under load contains the other servers' queue, so each server adds its target on top, without bound. All servers therefore halve their windows for 300 ms of every 5 s of the wall clock, and learn only then. It costs 3% of the link. It needs clocks that agree roughly when the servers start: over 300 s, p99 was 92 ms with no skew, 92 ms with 100 ms of skew, and 834 ms with random phases. Correctness does not depend on it.

## Prefetch

A scan needs 100 MB in flight to fill 10 Gbit/s at once, and that is 800 ms of queue at 1 Gbit/s. With nothing known about the link, both cannot be had. Model, scans of 144 MB, no fill:

| Initial window | First scan at 10 Gbit/s | Miss p99 at 1 Gbit/s |
|---|---|---|
| Fixed 128 MB | 218 ms | 1,395 ms |
| 96 MB | 217 ms | 934 ms |
| 32 MB (kept) | 242 ms | 344 ms |
| 16 MB | 284 ms | 207 ms |

Once either window has saturated the link, a scan starts from that size. On the stand-in at 1 Gbit/s with a fill running, scans took 1.35-1.43 s (floor 1.15 s) and miss p99 was 1.26x; the model gave 1.65x. At 10 Gbit/s four successive scans took 253, 315, 357 and 376 ms. On a link that 50 filling servers saturate, they took 540-640 ms (model), with single scans up to 1.1 s in other seeds and tunings.

## Wrong guesses

- A low target (0.06) looked best on the first seed. Over 12 seeds a lone server used as little as 49% of its link: the baseline's standard error is 0.05 at 32 samples, and an error above the target holds the window down. The target is now 0.09-0.18 and the baseline has 64 samples before use.
- Testing a moving mean for a shift in the store's latency fired falsely, once leaving 1% link use. Replies arrive sorted by latency, so the end of any batch looks like a shift. Whole batches are tested now.
- Learning the first baseline at the initial window polluted it when 200 initial windows exceeded the link (2.35x). It is learned at a quarter of that window.
- A faster ramp (0.6, 0.8) gained 4-8 points of link use over the first 5 s at 10 Gbit/s and 1-2 at 1 Gbit/s, and raised p99 in the first 3 s on a shared link from 114 to 136-142 ms.
- With no timeout in the queue, 64 reads against a stalled store took 9,690 s to fail, one window at a time. A queued call now fails when no request has succeeded for 15 s.

## Several links in the store

In the [fleet](rack-loss.md) the store's egress was 14 queues and miss p99 was 1.8 times idle. The model reproduces that with `--links`, `--link-ratio` (fastest over slowest), `--tenant-mb` (tenants finish and others start) and `--standbys`. Sections above describe the tuning before this one.

With `--virtual-time --servers 570 --total-mb-per-s 1600 --links 14 --tenants 5 --queue-depth 4 --read-bytes 1000000 --misses-per-s 200`, one seed, as p99 over idle and link use:

| Case | Before | After | Requests/s, before and after |
|---|---|---|---|
| Equal links | 1.47x, 87% | 1.16x, 92% | 22,000; 39,000 |
| `--link-ratio 2` | 1.63x, 85% | 1.19x, 91% | 21,000; 39,000 |
| `--standbys 9` | 4.56x, 85% | 1.21x, 91% | 49,000; 56,000 |

p99 in the first 3 s is still 112 to 138 ms, and the slowest server still gets a tenth of the mean rate. Against the stand-in, `miss-under-fill` gave 1.20x at 90% with one server, and 1.15x, 1.20x and 1.28x at 95% with six; the last run had builds beside it.

Steps, with 200 servers of 5 tenants on 5 links of 75 to 150 MB/s; one or two seeds, 20 or 30 s:

| Step | p99 over idle | Link use |
|---|---|---|
| Before | 1.55 | 83% |
| Tenants take turns by part, and no per-tenant rate limit | 1.33 | 83% |
| A target of 0.13 in place of 0.18 for small windows | 1.27 | 85% |
| Weights by each tenant's delay | 1.27 | 90% |
| Four parts in a window in place of two | 1.22 | 91% |

- **Turns by part gained most, and I had not suspected it.** A read of 1 MB held the head of the queue until all its parts were sent, so a server used one link for 400 ms and then another. The number of servers on a link varied by 15% at that period.
- **Weights** move bytes from a link with a queue to one without. A tenant's cost in the fair queue is exp(0.6 x recent excess + 15 x lasting excess), where excess is its inflation less the server's mean, averaged over 0.1 and 12 s. The window still follows the mean. My first gains (1.5, and 8 over 4 s) were worse than none, at 1.39: the queues oscillated with a period of 1 s. Weights raise link use more than they lower p99.
- **Small upkeep reads** had bypassed the window, 64 at a time on each server. With 9 standbys to rebuild on each, that alone kept p99 at 350 ms for 9 s. They are now under the window, ahead of their tenant's large reads.
- **Parts down to 8 kB.** With the lower target, recovery from a change of the store's latency failed in 5 of 12 seeds. A 16 kB window sent one 32 kB part in two round trips, and probably missed whole calibrations. With smaller parts none of 12 fails. The price is 1.7 times the requests where windows are small.

Rejected:

| Option | Result |
|---|---|
| Half the ramp rate below 200 kB | p99 of the first 3 s fell from 137 to 110 ms, and of the run by 0.03 at most. It costs a lone server a round trip or two |
| A base target of 0.04 to 0.08 | 1.19 to 1.22 against 1.24, but at 0.08 a lone server already lost 2 points of its link |
| Twice the window's gain | No change |

## A window for each tenant

The weights above were tuned on a wrong model. It reserved the client's link at the time that a reply would leave the shared link, so one queued reply delayed all others of that server, and every server saw the slow link in its mean. With the links in true series, the model shows the fleet's [collapse](rack-loss.md#the-collapse-on-one-machine).

Cases, with `--virtual-time --tenants 5 --queue-depth 8 --read-bytes 1000000 --misses-per-s 200 --seconds 25`:

| Case | Further arguments |
|---|---|
| Uneven | `--servers 100 --total-mb-per-s 300 --links 5 --link-ratio 2 --tenant-mb 20 --standbys 9` |
| Slow | `--servers 54 --total-mb-per-s 127 --links 6 --slowest-link-factor 0.3 --standbys 9` |
| Few | `--servers 4 --total-mb-per-s 600 --links 6 --slowest-link-factor 0.06 --tenants 12` |

Each cell is p99 over idle, p99 of the first 3 s and of the rest in ms, and link use; means of 4 to 6 seeds. The constants were chosen on these cases.

| Design | Uneven | Slow | Few |
|---|---|---|---|
| Weights, and one request in flight behind a long queue | 1.82, 172, 122, 84% | 4.82, 721, 172, 82% | 6.57, 627, 415, 82% |
| A tenant's limit, cut at a threshold, from 128 kB | 1.50, 172, 101, 85% | 9.85, 836, 105, 83% | 1.86, 265, 121, 79% |
| The same from an equal share of the server's window | 1.45, 144, 101, 86% | 1.90, 326, 96, 84% | 1.72, 181, 116, 79% |
| And an initial window of 2 MB over the server count | 1.44, 138, 100, 86% | 1.58, 218, 97, 83% | 1.75, 127, 124, 80% |
| A proportional limit, without the short-term weight | 1.32, 102, 92, 88% | 1.87, 212, 89, 85% | 1.31, 100, 92, 85% |
| That limit as a multiple of the equal share | 1.29, 147, 88, 87% | 2.60, 354, 92, 85% | 1.65, 262, 90, 87% |
| The server's own `Window` for each tenant | 1.23, 90, 87, 88% | 1.90, 211, 89, 86% | 1.27, 93, 90, 88% |
| With the fairness rule and pacing (kept) | 1.37, 130, 94, 86% | 1.41, 209, 90, 84% | 1.32, 174, 89, 86% |

The rejected rows were throwaway edits and are not in the history.

- **The start decides most.** A limit acts only after the first replies, and by then every tenant on the slow link has its initial window in the queue.
- **Independent windows are unfair.** Two tenants on one link got 87 and 13 MB/s, because noise had ended one ramp. A tenant that has been no slower than the mean now returns to 1.2 equal shares: 0.96 to 1.04 over 12 seeds. Doing so only after 1 s of samples left ratios up to 2.4, and doing it from any size raised the first seconds of Few to 415 ms. The rule costs about 0.1 in Uneven.
- **Pacing** takes a tenant below one request a round trip. After it the long-term weight gains only 0.02 to 0.15, but 0.8 where misses load the slow link, and it stays.
- **A rise of the store's latency** must not shrink the tenants' windows, or calibration gets no samples: one seed in 12 stayed at 34 MB/s. The server's whole mean is subtracted, and a lone tenant is never judged slower than it.
- A new tenant on a slow link still starts at its equal share. With tenants that finish and start, Few has a p99 of 2.4 times idle.

### A baseline learned behind a queue

Servers that opened their tenants behind a queue had baselines of 140 ms at the median and 1,500 at most, against a true 55. An idle server stopped learning after 128 samples, so it kept that value and later took the link from the others. `--initial-queue-ms 500` models it.

A run of 4, 16 or 64 reads that is significantly faster now replaces the baseline, which is also at most four times the recent minimum. Those two changes took Slow with that option from 13.6 to 1.75 times idle, on the earlier model. Samples above nine times the minimum are ignored. An idle server keeps learning: on 57 real servers that lowered the highest baseline from 79 to 70 ms, and moved p99 by less than its noise. Errors of 10 to 25% remain, and still give servers windows from 16 kB to 3 MB.

## Starting a small fill

A fill of 1 GB at 1 Gbit/s needs 4.4 s of link and takes 5.7 to 6.3 s, or 70 to 76%. The open and the delay before the working set take 0.3 s, the ramp 0.75 s, the dip after its overshoot 0.15 s, and calibration and other dips 0.3 s. The target allows 1.1 s. With an initial window that the servers divide, a lone server starts at 2 MB and reaches 76 to 78%, which is still **not met**. In a cluster of more than 16 the start is slower than before, by up to 0.2 s (computed).

| Option | Result |
|---|---|
| A ramp of 0.7 or 0.9 a round trip above 400 kB | Model, 8 seeds: 76 and 78% in the first 5 s against 79%, since the overshoot is followed by an undershoot; p99 of the first 3 s rose from 98 to 123 and 135 ms |
| The fill beside the working set (`06d0025`, removed by the commit "Load the working set before the fill again") | 70 to 76% against 75%, and the working set was up to 0.35 s later. The ramp bounds the start, not the gaps between the steps |
| An initial window of 1 MB for a server with one tenant | Such a server cannot tell that hundreds of others start with it. The member count bounds that, and was used instead |
| At 10 Gbit/s, reads in order of page number as in a restore | 4.3 to 4.5 s for 1 GB on ext4, against 4.4 to 4.6. Not kept |

## Limits

- The ramp costs about 1 s of link time, so a fill shorter than 5 s stays under 80%. It overshoots once: p99 over the first 3 s is 90-170 ms. With a long tail and no earlier samples, 24 seeds of an 8 s fill gave a median of 79% and a worst case of 33%.
- The slowest server gets 0.06-0.33 of the mean rate in the first 30 s, and 0.48 over 300 s.
- Background uploads have a fixed limit of 16 MiB in flight and no delay control.
- Background reads that stall for one tenant alone hold their part of the window until they time out.
