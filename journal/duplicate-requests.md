# Duplicate requests and retries

[hedged-requests.md](hedged-requests.md) has since replaced these budgets and triggers.

## Problem

A failover has 200 ms for two or three serial round trips, and each is as slow as one draw from the store's latency. Sending a request twice takes the faster of two draws. It also doubles the bill, and adds load exactly when the store is slow.

## Options

p99 of a 4 KiB read on idle links, and requests for each read, from `fill_contention --virtual-time --tenants 0` (see [fill-scheduler.md](fill-scheduler.md)). The long tail is log-logistic with a median of 45 ms.

| Policy | Uniform 30-80 ms | Long tail |
|---|---|---|
| Once (`duplicates_disabled`) | 82 ms, 1.0 | 236-248 ms, 1.0 |
| Mostly when late (1,000 reads/s, immediate budget spent) | 81 ms, 1.08 | 168 ms, 1.14 |
| Twice at once, and again when late (60 reads/s) | 77 ms, 2.0 | 95 ms, 2.0 |

Against the stand-in, duplicates took idle p99 from 83 to 78 ms. On the uniform profile they gain little for one request, and more over a chain, because the median falls from 55 to 45 ms (computed). A late duplicate gains nothing there. On a long tail both matter.

`Urgent` uses both kinds. `Commit` and `Prefetch` use only the late one, since commits are the steady cost and a PUT costs about twelve GETs. The background classes use neither. A busy tenant's small records use `PipelinedCommit`, which is always sent twice; see [commit latency](commit-latency.md).

A tenant's first 16 urgent reads of up to 64 KiB, or of a whole object, get a third copy from the same budgets. [round-trips.md](round-trips.md) has the gain and the cost.

## Budgets

| Budget | Burst | Refill |
|---|---|---|
| Immediate duplicates, server | 4,096 | 100/s |
| Immediate duplicates, tenant | 256 | 5/s |
| Third copies, tenant | 16 | 0.02/s |
| Retries of stalled reads | 64 | 1/s, and 4 for each that is answered promptly |
| Late duplicates | 256 | 2/s, and 0.1 for each success |
| Retries | 256 | 50/s, and 0.2 for each success |

With only a server-wide budget, one busy tenant would keep it empty and a failover would find no burst. With both, a test sends 500 reads/s for one tenant for 40 s at under 1.05 requests a read, and then has all 2,000 reads of 70 tenants duplicated within one second. A 503 suspends duplicates for 1 s. In another test, 400 calls against a store that answers only 503 send fewer than 1,500 requests before they time out.

"Late" is the moving mean latency plus 2.5 mean deviations, plus the transfer time at 50 MB/s.

## Correctness

- **Unconditional writes and deletes are never duplicated.** The slower copy of `put(a)` could land after the caller's `put(b)`.
- **A conditional write's copies conflict with each other.** The copy that gets 412 reads the object, and reports success if it holds the caller's bytes. That read belongs to the same attempt, so it races with the other copy's reply and adds no round trip. The same step resolves a lost reply. If the object still satisfies the condition, the reply was a 409 and the write is retried.
- A losing copy can arrive after the call has returned. A deleted object can therefore reappear, and a `replace` must never restore earlier contents, because an S3 ETag is a hash of the contents.
- A losing copy runs to completion, because cancelling an HTTP/1.1 request closes its connection. Reads above 256 KiB later became an exception; see [cold-open.md](cold-open.md).
- Lengths and ranges of replies are checked, but contents are not. `Exists` can carry bytes that were damaged in transit, so a caller verifies its checksum before it concludes that a rival wrote them.

## Wrong guess

Late duplicates of 2 MB prefetch reads made congestion worse: in a queue every read is late, so each was sent again. With scans on a 1 Gbit/s link, miss p99 was 1,206 ms. A late duplicate is now sent only if the most recent reply was on time, which separates a tail from a queue. That gave 952 ms; the rest was the initial prefetch window.

## Copies and retries in a queue

With the fill under control, one slow link still [collapsed](rack-loss.md#the-collapse-on-one-machine): its queue grew by 3 s every second. By the servers' counters, misses alone took about half of it, at three copies each.

- **Third copies were the rule, not the exception.** "Quiet" meant fewer than 32 tokens used of a bucket that refills at 5 a second, which is true of nearly every tenant. That fits the fleet's 30,000 store requests a second for 3,000 client requests. They now have their own bucket, which hardly refills. The first cold read after a crash is unchanged, at 107 / 145 ms against 107 / 147. A busy tenant's later misses lose the third copy; on the long-tailed model their p99 rises from about 75 to 90 ms.
- **A request whose copies are all late suspends copies** on its server for 5 s. A timer decides, since a reply from a long queue comes too late. A limit for each tenant would not work: most tenants send one request in seconds. The timer restarts when a late duplicate joins a single attempt, or a long tail would set it off.
- **Retries were a second, independent failure.** In the model, a link at 65% load with an initial queue of 4 s never recovered, because every read was abandoned after 3 s and sent again.

| Remedy for the retries | Result |
|---|---|
| A stall timeout of twice the slowest recent reply | Still no recovery: the queue outgrew the second attempt's 6 s before any reply could teach it |
| Count a stall itself as a slow reply | Not built: after dead connections, no read would be retried within its 10 s |
| Abandon a stalled read only with a token, and refill tokens when a retry is answered promptly | Chosen. The queue drains, and 300 reads on dead connections all succeed within 6 s |

## Idle connections

S3 closes a connection after about 20 idle seconds, and the idle budget of 0.2 requests/s keeps only three in use. `warm_connections` opens 32, and the client never closes them itself, but on S3 a burst after a long idle period pays for new handshakes. That cost was not measured.
