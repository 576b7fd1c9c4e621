# Slow servers

## Problem
A server with 300 ms disk calls, or that was stopped 95% of the time, answered pings often enough to keep its tenants and passed `/health`.

## Options
| Question | Rejected | Chosen |
|---|---|---|
| Who decides | Standbys, from ping delays. They see no disk, and an overloaded owner looks the same | The server itself, from a thread that sleeps and reads one block four times a second |
| Slow or busy | Request latency. One hot tenant would move every tenant, and then do so on the next server | A late wakeup counts only if the process used under a quarter of its cores |
| The disk probe | A write and a sync. A server's own fill can delay a sync for seconds | A read that bypasses the cache |
| How tenants leave | A new state in the ping, which `0fdca77` cannot decode | The server acts as a draining one, until 30 s of samples are normal |

It sheds only if three quarters of up to 12 sampled servers are fast and under 80% CPU, and stops if fewer than half are. That caps the servers that shed without any coordination, and a slow server serves again once it is needed.

## Figures
In `slow_server_keeps_tenants.py`, on four idle servers, the slow one's two tenants left in 2.4 to 2.7 s for either fault, in two runs each. With every disk slow, none moved.

With six servers, 400 tenants and 400 requests a second, in a dev build on a busy machine, no request failed:

| Fault | Until its 65 tenants had left | p99 of their requests in the next 20 s |
|---|---|---|
| 300 ms for each disk call | 2.9 s | 84 ms |
| The same for writes and syncs only | 3.9 s | 84 ms |
| Stopped 95% of the time, two runs | 9.2 and 12.0 s | 3.3 and 5.2 s |

The last misses the 5 s. In the faster run the detection took 3.4 s, and the handovers the rest, as the slow server runs them itself beside its requests. Asking the standbys to take over in one message would avoid that, and would expire open transactions.

## Slow writes

A disk whose writes alone were slow was not detected. The probe now also overwrites and syncs its block once a second, and in each sample after a slow one. Three things answer the objection above:

- An overwrite needs no journal commit, so the sync waits for no other file's data.
- A sync of over 200 ms counts only while the process has written under 600 MB in its last 120 samples. So a server with a fill, or with a lasting 20 MB/s of its own, is not judged by its syncs.
- The other servers' syncs must take under 40 ms, but only for this kind of slowness. Otherwise a noisy shared disk would stop the shedding of a server without CPU.


At first, one slow sync or late wakeup in 30 s kept a shedding server in that state. After a stall of 3 s on a shared disk, one of three servers then stayed out for 62 s, and every group lacked its witness. I first blamed the syncs alone, and the same fault test failed again after that change. Only six slow samples in a row, of either kind, now delay the recovery.

## Stolen time

Among 600 servers, eight machines lost 35 to 65% of their CPU to the hypervisor, and none declared itself slow. With four that had stalling disks, they were the previous owner in 70% of the takeovers from live servers. The rule needed six slow samples in a row. The probe also did not time its pause between samples, which met most stalls, so that its short sleeps came just after one.

`df04b761` summed the stalls of 40 samples, and counted the stolen share of `/proc/stat` as stalls. The fleet's mean was 8%, so a peer counted as healthy if its sum was under a third of the asker's. On one machine, a server that was stopped 40% of the time, in stalls of 40 ms, then shed its tenants in 9.4 s in one run, and not at all in one under heavy load.

**It failed on the fleet, and `69eea0c4` removed it.** With 6% stolen at the median and 33% at p95, 162 of 200 machines declared themselves slow 4,066 times in 3 minutes, and 108 empty servers drained at once. I had assumed a few outliers, but stolen time is a continuum. And each check asks 12 other peers, four times a second, so a comparison that is near its limit bypasses the 30 s of hysteresis. A next attempt needs a state that only the server's own recovery ends, a longer window, and a test with such a distribution. Until then these machines keep their tenants.

A server that is denied its CPU now has each standby take over with one call, unless a transaction is open. It also waits 2 s for its peers' answers while it sheds, since late ones had ended that state. The 9 to 12 s above were of a dev build.

Seconds until the 67 tenants had left, in release builds with the load above. No request failed.

| Fault | `a657a6ed` | With the single call |
|---|---|---|
| Stopped 95% of the time | 4.3, 4.5 | 2.2, 2.3, 2.5 |
| 300 ms for each disk call | 2.5 | 2.6, 2.8 |
| The same for writes and syncs only | 3.4, 3.6 | 3.5, 3.8, 4.2 |
