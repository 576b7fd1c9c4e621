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

**That duplicates would help, as they do for reads.** Of two conditional PUTs, the one that takes effect first gets 200 and the other 412. A 412 does not say whose object is there, so an early one is useless, and the latency is the winner's rather than the minimum. Duplicates doubled the PUTs and gained nothing measurable here. A later run on a quiet machine gave a median of 61 ms at 100/s with every record duplicated, against 64 with some. That was not worth twice every tenant's bill, so commits were duplicated only when late. The second round below duplicates a busy tenant's alone.

## The bottleneck

A record is durable only with all before it. With several in flight, a commit waits for the slowest of those sent in the last 50 ms, which is 66 ms at the median and near 75 with a full pipeline. Closed-loop clients are also released in bursts, so a record holds up to 100 transactions and 1 MB, which takes 10 ms on one 100 MB/s stream after its compression. Large records are now compressed in parallel.

## Second round

The machine was a 32-core VM with other work on it (load 5 to 40). The unchanged binary measured 69 to 70.5 ms at 100/s here, against 67 when the machine was quiet.

### Where the time goes

Medians, from `--log pagefill_cluster::request_log=debug,pagefill_cluster::commit=debug`. The store had a constant latency (`--first-byte-ms=50`), which separates overheads from the order statistics.

| Step, ms | 10 to 20/s | 2,000/s | 256 clients |
|---|---|---|---|
| Client, HTTP and forwarding to the owner | 2.5 | 3.3 | 6.9 |
| SQL, with the wait for a thread and the write lock | 0.7 | 0.5 | 1.4 |
| Wait for the group's record, by subtraction | 0.1 | 6.2 | 12 |
| Compression | 0.4 | 2.5 | 3.5 |
| The PUT, above the store's 50 | 2.4 | 4.9 | 8.5 |
| Record size | 13 kB | 190 kB | 320 kB; p99 1.2 MB |

- The 2,000/s column includes about 1 ms by which the load generator sent late. It now sleeps precisely.
- No step of the first column is large. A wake-up of a thread costs about 0.1 ms on this VM, and a commit has some twenty. Two worker threads in place of 16 changed the median by under 0.3 ms. About 1 ms of the PUT's excess is the stand-in's own timer, which stays as it is.
- In the model below, waiting for earlier records adds 8 ms to the median at 100/s, and 7 at 2,000/s.
- Compaction causes the tail at 2,000/s. A PUT's p99 was 95 ms on a 1 Gbit/s link, and 63 on a fast one; the medians were equal. A 200 MB tenant changes 30% of its pages in seconds at this rate, and each snapshot's upload then fills the link.

### The floor

A Monte Carlo model with no overheads: Poisson commits, uniform PUT latency, and the rule that a record counts with all before it. Of several copies, the one that takes effect first answers. Cells are median / p99 in ms, and PUTs for each commit.

| Copies | Interval | 10/s | 100/s | 2,000/s |
|---|---|---|---|---|
| 1 | 0 | 56.5 / 80, 1.00 | 63.2 / 80, 1.00 | 74.6 / 80, 1.00 |
| 1 | 4 | 56.6 / 80, 1.00 | 63.3 / 81, 0.94 | 68.4 / 82, 0.12 |
| 1 | 8 | 56.6 / 80, 1.00 | 63.6 / 85, 0.80 | 66.1 / 85, 0.06 |
| 1 | 16 | 57.2 / 86, 0.99 | 64.9 / 92, 0.55 | 66.2 / 92, 0.03 |
| 2 | 8 | 51.2 / 80, 1.99 | 58.9 / 83, 1.60 | 61.8 / 84, 0.12 |
| 2 | 16 | 51.6 / 84, 1.98 | 60.5 / 91, 1.11 | 61.2 / 91, 0.06 |
| 3 while a record is in flight | 12 | 54.1 / 80, 1.81 | 57.8 / 87, 2.00 | 59.6 / 88, 0.13 |
| 2 while a record is in flight, if the faster copy answered | 8 | 52.3 / 79, 1.40 | 52.3 / 78, 1.58 | 54.8 / 80, 0.13 |

The guess that a better interval exists was wrong: what a longer one saves in records to wait for, it loses in queueing. With one copy, no interval meets 65 ms at 100/s once overheads pass 2 ms, and none does at 2,000/s even without them. The last row is what a store would give if its writes took effect just before their replies; the stand-in's take effect at a random earlier time.

### Measured options

At 100/s, 4,000 commits each, side by side:

| Option | Median | p99 | PUTs |
|---|---|---|---|
| One copy, 8 ms | 71.3 | 94 | 0.80 |
| Two copies behind 2 records in flight, 16 ms | 67.7 | 99 | 1.07 |
| The same, 11 ms | 67.6 | 95 | 1.33 |
| The same, 7 ms | 66.5 | 91 | 1.56 |
| Two copies behind 1 record, 11 ms | 66.9 | 96 | 1.34 |

At 2,000/s, 24 or 32 records in flight and intervals of 4 and 12 ms were each run once, under a load of up to 85. None stood out from that noise, so they stay at 12 and 8.

**Chosen:** 8 ms, and two copies of a record of up to 256 KiB while two earlier ones are in flight. It leaves the log protocol alone. The fleet's bill comes from tenants that write once a second or less, and those almost never qualify. A tenant at 100/s pays twice, and the cap on one tenant rises from 125 to 250 PUTs a second. `--disable duplicates` gives the old behavior.

Ranges are of three alternating runs of 12 s:

| Load | Before: median, p99, PUTs | After |
|---|---|---|
| 1/s, 240 commits | | 60.3, 85, 1.16 |
| 10/s, 1,100 commits | | 62.9, 86, 1.23 |
| 100/s | 69.3 to 70.5, 91 to 93, 0.78 | 65.1 to 66.5, 91, 1.51 to 1.58 |
| 100/s, 11,000 commits | | 65.4, 91, 1.53 |
| 2,000/s | 79 to 80, 111 to 122, 0.06 | 76 to 77, 110 to 116, 0.11 |
| 256 clients, 2,630/s | 94 to 97, 137 to 148, 0.03 | 95 to 96, 140 to 155, 0.04 |

Closed-loop clients gain nothing: their bursts make records too large to duplicate.

## Not built

- **A third copy** would gain 1 ms for 30% more PUTs.
- **Confirming by a read** sent beside the PUT costs a twelfth of a copy. It gains only where an object is visible long before its PUT is answered, which is the stand-in's choice and nothing that S3 promises.
- **Making a 412 count** would gain 6 ms. The owner would need proof that no seal is in the slot, so every server but the standby would have to outwait the owner's lease before sealing, and the standby would have to be asked after each 412.
- **Pacing compaction's uploads** would cut the p99 at 2,000/s by up to 20 ms. The S3 client sends a body as fast as the socket takes it, so this needs smaller segments or a paced transport.
- **Cumulative records**, each repeating the groups still in flight, would let any landing acknowledge all earlier commits. That makes the latency a minimum rather than a maximum, at six times the bytes, and changes the rule that the log is a contiguous run.
- **Page deltas** would make records about 20 times smaller, but a record could no longer be read without the pages under it, which costs a failover a round trip.
