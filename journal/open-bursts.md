# A burst of opens on several servers

## Problem

After the store client's queue became logarithmic and followers backed off, 1,500 tenants opened at once on one server. On four busy servers, 6,000 did not: after 50 s each server had sent about 100,000 GETs and owned 48 to 514 tenants, and requests timed out after 60 s.

## Cause

A collected log slot looks free, so a free slot counted only if a manifest had been requested less than 5 s earlier. Each probe reads a window of 17 slots with the manifest beside it, and the queue is fair among tenants, so every window takes as long as the whole queue. Once that was over 5 s, every probe distrusted its answer and sent its window again. The load then sustained itself.

The first suspect, by reading, was standbys that probe when their owner's updates are late. That accounts for under 200 requests a second, not 2,000.

## Fix

The floor only rises. A manifest that is read *after* the slot therefore proves that the slot was retained, however long either read took. A distrusted slot now costs one more request, and the loop cannot repeat. Seals are verified in the same way.

With that change alone, the same 6,000 tenants opened in 24 to 31 s in each phase (first write, after a crash of all servers, after the loss of all disks), with no error, on a machine with a load average of 70 to 90:

```sh
pagefill-faults open --tenant-count 6000 --server-count 4 --concurrency 2000
```

Our checks had missed it because no workload had a queue that long, and a store that slow also fails other things first. A test now reads and seals a log on a store that takes 6 s for every request.

An open still costs about 60 requests, most of them the windows of the owner and the standby. A standby is told where the log ends, so its window is now only that long.

## First writes at 40,000 were not proportional

Reads after the loss of all disks take 1.8 to 2.0 ms a tenant from 2,500 to 40,000 (`fault-workloads.md`). First writes take 0.9, 1.2 and 2.1 ms, and their CPU time rises from 14 to 48 ms a tenant.

My guess was that owners ask each standby ten times a second whether it has loaded, which is quadratic while thousands wait. `10a0756` backed that off to a quarter of the time already waited. One run at 40,000 then took 79 s against 85 to 100, at 42 ms of CPU a tenant. Two more had not finished after about 150 s, on a host that kept the machine's cores waiting 17 times as long. That shows no gain, and that the phase can slow down sharply when CPU is short. The next commit that touches `replication.rs` removes the change.

## The profile

`perf record -F 199 -e cpu-clock` of 8,000 first writes on 6 servers, on a machine with a load average of 100 to 150. After a minute 5,400 tenants had an owner, and requests were failing.

No function of ours was near the top. The samples were in `FuturesUnordered::poll_next`, tower's `Oneshot`, axum's middleware, hyper's dispatcher, `Notify::notify_waiters` and the timer wheel: the servers were polling HTTP requests that had nothing to do.

Every request that waits for a peer called `Peers::wait_for_silence`. That was a loop with its own 20 ms timer, and it subscribed to the peer's health, which every ping changes two or three times. So each waiting request was polled through its whole stack of middleware over a hundred times a second. The cost was waiting requests times their wait, and it lengthened the wait. That is also why the phase did not end when CPU was short.

**Wrong guesses.** The three 500 ms loops of each owner were about 2% of the samples by their own symbols. And the backoff of standby polls was right after all: its gain had been hidden by this larger cost.

## The changes

| Change | Effect |
|---|---|
| All waits for one peer and threshold share one ping loop, and a waiter is woken only when it ends (`shared_wait.rs`, `7530c4a`) | The symbols above left the top of the profile. The same 8,000 writes then gave 7,986 owners in under 50 s without an error, at a load average of 200 |
| A healthy group is checked on events. One periodic check of each peer serves all groups with that peer. The server's load takes one pass over its tenants, not three (`8de77f3`) | With the next row: an idle server with 700 owned and 700 standby tenants uses 5.9% of a core, not 7.9% (`pagefill-bench idle --servers 3 --tenants-per-server 700 --templates 200KB`, both under load) |
| The owner of a loaded standby sleeps until its heartbeat is due | |
| A loading standby is polled after a quarter of the time since the load began or the last hot pages were sent, 3 s at most | The last two rows below |

Seconds, and CPU milliseconds of all servers for each tenant. `pagefill-faults open --no-restarts --tenant-count N` on 32 quiet cores, with the data in memory; the last two rows alternated, three times each.

| Build | 2,500 | 10,000 | 40,000 |
|---|---|---|---|
| Before, from `fault-workloads.md` | 2.3; 14 | 12 | 85; 48 |
| `95c240c`, without the backoff | 2.1 to 2.3; 11 to 13 | 10.9 to 13.8; 17 to 24 | 70; 36. Two runs were stopped at about 73 |
| With the backoff | 2.2 to 2.4; 12 to 13 | 10.2 to 11.4; 16 to 17 | 57 to 64; 27 to 29 |

The timed backoff counted from the start of the load. It would have slowed a large hot set to one batch in 3 s, so each batch now restarts it. The burst's tenants send one batch.

## What is left

A tenant still takes 0.9, 1.0 and 1.5 ms. Two things account for that.

**The short phase ends before its work does.** After the answer, the standby opens the tenant and the owner compacts the tail. At 2,500 most of that follows the phase, and at 40,000 it is inside it. The store's requests show this: 32, 37 and 58 for each tenant. Only 4,000 tenants, paced by `--concurrency 400` to take 42 s, sent 63 each. So the requests for each tenant do not grow with their number.

**An idle tenant is not free yet.** The idle figure above is about 80 µs a second for each tenant, which is about a tenth of the CPU time of the largest burst. A profile shows the standby's heartbeat, which is one call for each tenant every 3 s and includes a `stat` of its files, then the follower's tick of 1 s and the pass for the load. One heartbeat for each pair of servers would remove most of it. A longer interval would not do: the heartbeat is how an idle owner learns that it was deposed, and its absence is how a replaced standby learns that. Neither was built.

**Short of CPU, the burst ends but is slow.** With the store, the client and six servers pinned to five cores that other programs also used, 8,000 first writes took 182 s. They met 6,136 refusals and 6,307 timeouts, and sent 112 store requests each. `7bc43ec` had 1,225 owners when it was stopped after 170 s. All requests advance together, so they time out together, and their retries repeat work. A limit on concurrent opens should finish them in order; it was not tried.

## Why our checks missed it

The simulation's time is virtual, so polling costs it nothing. The burst counts errors and seconds, and nobody had profiled it. A test now counts how often a request is polled while it waits 2 s for a live owner: at most 20 times, against 204 without the shared loop.

## 6,000 opens on one core

Three servers and the store shared one core of a busy machine, and 6,000 clients retried their first writes. Two runs each of `d613e2b9` and of builds with [the new admission](cold-admission.md) did not differ beyond their noise. Every write succeeded within 91 to 115 s, after 3,900 to 5,300 refusals that each took 30 s, and with no other error.

Standby opens and log records then kept the core busy for 60 to 80 s. Four writes a second took up to 3.2 s meanwhile, or 5.8 s in one run of `d613e2b9`, and none failed. After that, the servers still used half of the core. So the reported timeouts two minutes after such a burst did not repeat, and nothing was changed for them. Background work has its 16 permits whatever the CPU pressure, which is the first thing to try.
