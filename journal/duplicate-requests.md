# Duplicate requests and retries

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

A quiet tenant's first 16 urgent reads of up to 64 KiB, or of a whole object, get a third copy from the same budgets. [round-trips.md](round-trips.md) has the gain and the cost.

## Budgets

| Budget | Burst | Refill |
|---|---|---|
| Immediate duplicates, server | 4,096 | 100/s |
| Immediate duplicates, tenant | 256 | 5/s |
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

## Idle connections

S3 closes a connection after about 20 idle seconds, and the idle budget of 0.2 requests/s keeps only three in use. `warm_connections` opens 32, and the client never closes them itself, but on S3 a burst after a long idle period pays for new handshakes. That cost was not measured.
