# Where the milliseconds of a first answer go

## Problem
After a rack loss, `e4ce23aa` answered the lost tenants' next requests in 128 / 489 ms (median / p99), and 48% of the writes within 200. The roofline is detection and one store round trip for a read, and two for a write. The means of round trips did not say where the rest went.

## Method
`rack-loss --json` now has each first answer's store requests and the time of its fault. The servers' logs, at `pagefill_cluster::request_log=debug`, were aligned with them, and the slowest answers read one by one. These runs had 512 tenants of 200 MB and 2,807 requests a second.

## Causes
| Seen in the timelines | Cause | Change |
|---|---|---|
| A `replicated` seal followed the takeover timeout and then a test write | The test began only when the owner was given up | It begins when the owner is suspected, at about 25 ms. So does the read of the log's end for a read that needs an owner |
| After that seal, 13 of 21 first commits took 24 to 75 ms in place of 2 | A new group prefers the empty server that has just returned. Its write-ahead log allocated 128 MiB before its first entry, and on tmpfs that writes zeros | The allocation follows the entry, in steps of 1 MiB |
| Reads of idle tenants waited for a takeover, and `bucket` writes for a seal and then a PUT | The witness's vote or promise took over 25 ms, as both servers were short of CPU | A standby waits 100 ms. A witness still waits 25, as its standby is suspected already |
| A seal began at 260 to 350 ms on one server, for all of its tenants | One earlier stall had raised the takeover margin to 250 ms | Over 40 ms, a delay counts only once it has recurred |
| A `replicated` standby read up to 25 slots, which is too many to hedge | The window counted unshipped entries, which share a record | It reads 3 |
| A `bucket` seal waited for the manifest, or for a failed PUT and a GET of an entry that the owner had stored | Both began with the takeover | They overlap the write's pages |
| A seal or a write's pages were sent once | The limit of 16 KiB for hedges applied to PUTs, which use no egress. Rounds of over 6 pages had no hedge | 256 KiB for PUTs; 32 KiB and 12 pages for reads |
| A join of 110 pages took two round trips, although its sketches had shown them all | It passed 192 kB, and met the window of busy tenants | A quiet tenant's first round may have 384 kB |
| A `replicated` write missed a page after its seal | Probably, its prefetch ran without the unshipped entries | The standby applies them first. The cause was not confirmed |

## Results
On the quiet machine. Only the last column is an alternating comparison, so the others show a trend and no single change's gain. In virtual time, with a store of 40 ms, the tests in `detection.rs` show the first and third rows by themselves.

| | The first three rows' fixes, without the promise's; two quiet runs | All but the reads' hedges and the stored entries; six runs |
|---|---|---|
| Samples of the mix | 547 | 1,677 |
| Within 200 ms | 92.3% | 95.0% |
| p99 of each run | 245, 330 | 233 to 284 |
| Median `bucket` write; `replicated` write | 168 to 195; 165 to 174 | 149 to 169; 158 to 179 |

**Crashes are not slower than silent failures.** Their medians were 117 to 147 ms in those six runs, and those of silent failures 115 to 142. A killed process is [silent at first](benchmark-failover.md#a-crash-is-silent-at-first), so both take the same path. The earlier p99 of 500 to 575 ms came from one run, and probably from the margin or a stall of the host; that run has no timelines.

**The median read is slower than on `0fdca77`** by about the client's detection. That release was timed mostly through surviving routers, which suspect an owner after 6 to 14 ms. Now every request first goes to the lost owner, and reaches the standby after 20 to 25 ms: two waits of 4 ms, and the standby's own ping.

## What remains is CPU
[A later series](first-answer-cpu.md) continues from here, and keeps two of the changes that this one dropped, in another form.

From 20 to 200 ms after the fault, the servers that inherit tenants use all of their cores. A lost tenant costs 11 to 15 ms in the first 160 ms, on a busy machine and with its later requests. Run-ahead is a quarter of that, and the store client a third; no function has 5%. So a request's first GET leaves 10 to 25 ms after its arrival at the median, and 50 ms after it at p90.

Four changes were tried at once. Each was on in half of the 16 servers, and the halves changed with each of six runs, so that both saw the same stalls of the host. Cells are the mean and p90 of the answers that missed a page, without and then with the change.

| Change | Read | Join | Write | Answers over 200 ms | Verdict |
|---|---|---|---|---|---|
| The GETs of a large round yield to other tasks | 105 / 133; 103 / 133 | 151 / 189; 160 / 218 | 172 / 204; 167 / 201 | 39; 45 | Joins lose what writes gain |
| One run-ahead pass of a read at a time | 101 / 125; 107 / 141 | 157 / 214; 153 / 203 | 174 / 209; 165 / 194 | 46; 38 | A small gain, but one stalled pass would stop all others |
| **Hedges for 12 pages and 64 KiB** | 104 / 133; 104 / 133 | 155 / 213; 156 / 214 | 173 / 209; 167 / 199 | 48; 36 | Kept, with 32 KiB, as the other half paid for its egress too |
| No last pass after a round that had sketches | 105 / 133; 103 / 134 | 155 / 205; 156 / 214 | 167 / 199; 171 / 205 | 29; 55 | No gain |

The last row shows the noise of the counts. The other three were throwaway edits.

## At full size and load
[The manual](../docs/performance.md#losing-a-rack) has the final comparison, with tenants of up to 30 GB, 4,200 requests a second and five losses. It is much worse than the runs above: 74% within 200 ms, against 90 and 96% for the same sizes at 2,178 a second and four losses. Those final runs have no timelines, so these points are open:

- The changes above were tuned at 30% CPU. At 44%, a write's median rose from about 170 to 231 ms.
- Crashes have the longer tail there, about 590 against 360 ms. But the list of faults alternates from a crash, so crashes and the late, larger losses were not separated.
- 15% of the lost tenants' reads failed in the second and third seconds, against 1.6% on `e4f45971`. The errors were not read. `500a2ffb` refuses cold requests behind a backlog, and is the first suspect.
- Some lost tenants' standbys reported no bytes, which never happened on `e4f45971`.
- The calibration to 50% CPU chose 2,178 a second, which used 30%. It probably counts the standbys' loading, so the comparison has a fixed rate.

## Limits
- A write whose tenant has another in flight takes three round trips: the other one's seal leaves first, and a new epoch's first PUT follows the seal.
- On one machine all servers share a host, so the rule that gives up a rack after 30 ms never applies. The benchmark was left so.
- Predictions were not changed. An ORM page that its tenant has never sent still takes a round trip for each cold statement.
