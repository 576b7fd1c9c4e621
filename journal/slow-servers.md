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
