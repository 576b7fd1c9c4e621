# Silent routers

**Problem.** A frozen server that only forwarded requests blocked healthy tenants for 1.8 to 5.3 s. Each request waited for the 2 s lease of a forwarded write, and a transaction kept the write lock for 5 s.

| Option, judged by reading | Result |
|---|---|
| Abort every unconfirmed write when a request arrives | A busy tenant would commit no forwarded write |
| Abort after a timeout, for good | One stall of a router would repeat a long statement, or end its transaction |
| **Revoke after the takeover timeout, until the router answers again** | Chosen. A write whose router has refuted one revocation is waited for afterwards, so slow routers make progress |

A pipeline that has begun to commit is still waited for, since it must be applied whole.

An idle transaction loses the write lock only while another writer waits, and only if its router misses a ping or its client a promised heartbeat. Nothing tells a frozen plain client from a slow one, so that keeps 5 s.

## Result

One run of 10 freezes of a forwarding server, with six servers on 8 cores of a fully busy machine, at `12113da5` before its rebase. Times are in ms, of requests sent to the owner, at the `bucket` level.

| The router had | Read: median; worst | Write: median; worst |
|---|---|---|
| Nothing | 3; 4 | 64; 80 |
| Writes | 3; 67 | 7; 74 |
| A transaction | 3; 172 | 152; 361 |

Two of the ten writes behind a transaction took over 200 ms. That wait is the detection, the rollback and then the write's own PUT.

That tail came from the experiment, which resumed the router after each freeze. Its late pings raised the jitter margin, so 14 such writes rose from about 140 ms to 288. With the router killed and started again after each freeze, 30 took 123 ms at the median and 157 at most, on a fully busy machine. So only repeated stalls cost over 200 ms, and the margin exists to tolerate those.

## Wrong guesses

- The first version made a future for each unsettled write in each request. With 256 forwarded writers on one tenant that took 29% of the CPU. The writes of one router now share one check.
- Each queued transaction of a dead router would have taken the lock and its own timeout in turn. A revoked write is now refused before it takes the lock.

## Round trips that stay

A write without a timed key keeps its commit notice and, if forwarded, its router's ping: the model loses the guarantee that a read settles it without either. It also keeps the route lookup, which bounds how far back a retry must search.

The model runs the product's `Lease`, `WriteTable`, `NoticeSender` and `NoticeReceiver`, and finds 9 planted bugs.
