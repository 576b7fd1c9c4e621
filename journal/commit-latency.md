# Commit latency of a hot tenant

## Problem

The target is a median of 65 ms and a p99 of 100 ms, at 2,000 commits a second from 256 clients. One PUT has a median of 55 ms. Figures here are single runs on a busy machine; `docs/performance.md` has the current ones.

| Change | 100/s: p50, p99 | 2,000/s | 256 clients |
|---|---|---|---|
| First form: a record each 8 ms, 12 in flight; duplicates limited to 5/s for a tenant | 67, 90 | 97; 745 of 20,000 refused | 104, 178 at 2,380/s |
| Writers run back to back on one thread, and every pipelined record is sent twice | 67, 92 | 87, 125; none refused | 103, 154 at 2,420/s |
| The same on a 10 Gbit/s link | 66, 90 | | 103, 145 at 2,460/s |

## Wrong guesses

**That SQL execution was the limit.** Handing the write lock from thread to thread did cost enough to overflow the queue at 2,000/s, and batching writers fixed that. But with 256 clients the server's own log showed 3 ms in SQL and 86 ms at the output gate.

**That duplicates would help, as they do for reads.** Of two conditional PUTs, the one that takes effect first gets 200 and the other 412. A 412 does not say whose object is there, so an early one is useless, and the latency is the winner's rather than the minimum. Duplicates doubled the PUTs and gained nothing measurable here. A later run on a quiet machine gave a median of 61 ms at 100/s with every record duplicated, against 64 with some. That is not worth twice the bill, so commits are duplicated only when late.

## The bottleneck

A record is durable only with all before it. With several in flight, a commit waits for the slowest of those sent in the last 50 ms, which is 66 ms at the median and near 75 with a full pipeline. Closed-loop clients are also released in bursts, so a record holds up to 100 transactions and 1 MB, which takes 10 ms on one 100 MB/s stream after its compression. Large records are now compressed in parallel.

## Not built

- **Cumulative records**, each repeating the groups still in flight, would let any landing acknowledge all earlier commits. That makes the latency a minimum rather than a maximum, at six times the bytes, and changes the rule that the log is a contiguous run.
- **Page deltas** would make records about 20 times smaller, but a record could no longer be read without the pages under it, which costs a failover a round trip.
