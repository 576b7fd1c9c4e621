# Hedges, retries and yielding in a failover

This replaces the policy of [duplicate-requests.md](duplicate-requests.md), whose section on correctness still holds. The old policy is `19cae2f` and the new one `7718eeb`.

## Problem

A request was sent again for five reasons, under six budgets: at once, at once for a busy writer, a third time for a tenant's first reads, when late, and after a stall. None of them knew that a rack had just been lost, which is when copies cost most: 13 to 21 requests for a first answer. After an outage of 3 s, backoff of up to 2 s and a retry budget added seconds for each serial request, and writes resumed after 8.1 s.

## The rules now

1. **An urgent request is sent twice at once while there is room:** at most 128 requests and 6 MiB in flight, no throttle or queue seen for 2 s, and, for 400 ms after a peer's failure, at most 16 KiB in flight for its tenant.
2. **A request without progress is sent again, and the earlier attempts go on.** The wait is the mean latency plus 2.5 deviations, or 3 s for background requests and unconditional writes. One budget of 32, with 4 more a second, pays for this. **A hedge that wins earns three.** Hedges win in a long tail and on dead connections, and lose in a queue, so the budget itself tells those apart.
3. **A failed request is retried after at most about 300 ms, and keeps its permit.** While no request succeeds, a server sends 50 retries a second, and the first success releases the rest. Throttled tenants share a lower connection limit, and [queue for each retry](bugs/203-throttled-tenants-delay-others.md) while it is reached.
4. **Background requests wait for 400 ms** when a server learns of a failure or opens a tenant from the bucket. Repeated yields take at most 2 s at once and half of the time.

## First requests of a lost rack

`cargo run --release -p pagefill-store --example failover_burst -- --read-count N --read-bytes B`: 400 tenants on 20 servers, 0.7 MB/s of egress for each, two serial rounds, 2,000 samples in virtual time. Cells are median / p99 in ms, and store requests for each. Columns without a flag in the example were throwaway edits.

| Each round | Kept | No immediate hedge | No hedge at all | No 16 KiB limit |
|---|---|---|---|---|
| 1 x 2.5 kB | 95 / 140, 4.0 | 113 / 157, 2.0 | the same | as kept |
| 4 x 4 kB | 123 / 150, 16.2 | 145 / 161, 8.1 | the same | as kept |
| 1 x 16 kB | 96 / 141, 4.0 | 113 / 157, 2.0 | the same | as kept |
| 1 x 40 kB | 118 / 165, 2.0 | as kept | as kept | **190 / 257**, 4.2 |
| Long tail, 1 x 2.5 kB | 76 / 150, 4.0 | 98 / 246, 2.1 | 99 / 349, 2.0 | as kept |
| Long tail, 1 x 40 kB | 105 / 254, 2.1 | as kept | 105 / 350, 2.0 | 166 / 246, 4.1 |
| Long tail, 12 x 2 kB | 238 / 479, 25.1 | as kept | 249 / 1,013, 24.0 | as kept |

A round trip's share of the egress is 38 kB for each lost tenant, however many servers there are. That is why the limit is for a tenant and not for a server.

With a fill that saturates the egress when the rack is lost (`--fill`):

| Each round | With the yield | Without |
|---|---|---|
| 2 x 2.5 kB | 116 / 146 | 150 / 191 |
| 1 x 16 kB | 123 / 164 | 179 / 249 |
| 1 x 40 kB | 153 / 197 | 229 / 318 |

The yield cannot recall what is in flight, which still costs 6 to 35 ms at the median. On 24 machines, a cold read took 100 / 183 ms with rules 1 and 4 and 107 / 207 without both, in one run each. It cost 8.7 store requests with them and 5.3 without, background included, so **the target of 4 is met only by the reads themselves**: an index leaf and its row, each sent twice.

## Each part by itself

| Off | Measure | With | Without |
|---|---|---|---|
| Immediate hedges | Miss p99 under a fill; with a long tail | 88; 103 ms | 94; 182 ms |
| Late hedges, with immediate ones off | The same, long tail | 182 ms | 240 ms |
| The reward for a win, with immediate ones off | The same | 182 ms | 220 ms |
| The 2 s suspension | Slowest read on a link that single reads fill to 65% | under 1,500 ms | 7,051 ms |
| A lower connection limit for throttled tenants | Requests for 160,000 reads of 40,000 tenants, 6 servers, 5,500 a second | 285,922 | 726,503 |
| The third copy, in the old client | Miss p99 in the cases Rack and Few of [store-client.md](store-client.md) | 84; 90 ms | 89; 102 ms |

The third copy did pay, and more with a long tail (77 against 108 ms). I deleted it all the same: it makes a cold read cost 6 requests, and needed a budget for each tenant.

Those 160,000 reads take 29.3 s, where the limit allows 29.1, and none fails. The later limit on retries during an outage lowered their requests to 251,801. After an outage of 3.2 s, the last of 200 waiting reads returns in 266 ms if connections were refused, and in 1,170 ms if packets were dropped.

## Wrong guesses

- **A late budget of 256, as before.** Four servers spent it at once into a slow link, which made 6.5 s of queue. A budget that grows by winning can be small.
- **A threshold that adapts without limit.** In a queue it rose to seconds, so nothing was late, the queue went unnoticed and immediate hedges resumed. It now stops at 250 ms.
- **Doubling the interval when the budget refuses.** After a black hole, requests slept while tokens were there: 3.5 s to recover.
- **No retry budget at all** (`7718eeb`), since held permits bound the rate. They bound it at 1,700 a second, and I had raised the limit of the retry-storm test from 1,500 requests to 12,000 to match. Limiting retries only while nothing succeeds meets the original test, and recovers sooner: 266 ms and 623 requests, against 469 ms and 3,003.
- **Multiplicative decrease of the connection limit on any throttle** was not built. One hot tenant that exceeds its own prefix's rate would slow every first answer on its server. Counting throttled tenants separates that from a limit on the bucket.

## The price

A busy incomplete tenant now has all its misses sent twice, where its budget used to run out.
