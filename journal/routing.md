# Knowing the route before the failure

## Problem

On 600 servers a hot read after a rack loss took 146 ms at the median, and needs one store round trip of about 55. A random server rarely knew the tenant's route. It asked the first route holder, which had usually created the tenant and so was the lost owner. It then asked the second, then the owner if that was another server, and then the standby. Each of those could need two new TLS connections, one for each lane. On one machine none of this shows, since 6 servers soon learn 70 routes.

## Options

| Option | Verdict |
|---|---|
| Ask two route holders at once | Removes one wait for silence, and leaves two hops on cold connections. Not built |
| Push each change to all 600 servers | A rack loss changes 4,000 routes, which is 2.4 million messages in the worst seconds. Not built |
| Gossip with per-peer cursors | With 600 peers nearly every exchange is a first one, and so transfers the whole table. Not built |
| **Each server copies the owned routes of 10 members a second** | Chosen. Its cost is constant, also in a failure. It opens the connections too, and replaces the random liveness check and the announcement of every route each minute |

A route is at most a minute old in a fleet of 600. That matters only if its owner and its standby have both gone since, as in a second rack loss. The router used to wait 100 ms plus the jitter margin there, because the next candidate would open the tenant. It now asks the three route holders, which opens nothing, as soon as both are suspected.

In `tests/routing.rs`, 9 routers send a read 18 times with the sweep and 34 times without it.

The table holds every tenant on every server, as uninterned strings: by estimate 20 MB for 40,000 tenants. A cluster with millions would need interned identities or a partial table.

## A write needs a recent route

A retried write is looked up among the last 2,048 receipts, and the lookup is conclusive only if they reach back to the txid of the router's route. A route that is a minute old does not, for a tenant with 100 writes a second. Its first write after a failover would have returned `OUTCOME_UNKNOWN`. The hazard existed before, for a router that had not heard of a tenant for long; a cold connection usually hid it, since a message that was never sent needs no lookup.

| Option | Verdict |
|---|---|
| The successor compares the attempt's age with that of its oldest receipt | Unsafe: it needs a bound on message delay |
| The owner refuses an attempt whose txid is too old | A dead owner refuses nothing, and the successor cannot tell that it would have |
| **A route older than 300 ms is looked up first** | Chosen. It costs a write one peer round trip, which is also hedged to the standby |

## Detection

| Change | Why |
|---|---|
| Later pings every 20 ms, from 5; none for the first sixteenth of a long threshold | A commit of 60 ms caused about ten pings, and a heartbeat that took over 2 ms caused one |
| Suspicion follows the mean round trip (4, 8 or 12 ms), and not the slowest of the last 10 s | One slow ping had doubled it for everybody |
| Suspicion takes one timer tick, and not up to six | On saturated machines the trace showed detection at 16 to 20 ms at the median, and 44 to 119 at the 90th percentile |
| A takeover for a write after 45 ms, from 60 | The pages and the last lease take that long anyway |
| Without a write, the takeover waits 200 to 400 ms more | A killed server's sockets close after about 100 ms, so 2,000 seals and working sets started in the second round of the first reads |
| A standby renews its manifest with `If-None-Match` | The manifest carries trailers and 2,048 receipts. A hot first request moved 0.01 to 0.02 MB afterwards |

These were not timed one by one. `rack-loss.md` has their effect together.

## Idle CPU

60 servers with 67 owned tenants each, two workers each, on a busy machine; median of `pagefill-bench idle --servers 60 --racks 10 --templates 300kB`.

| Step | % of a core |
|---|---|
| Before | 6.5 |
| A standby pings only when the heartbeat is overdue; the sweep is added | 5.6 |
| Periodic checks share one tick; long waits ping later | 2.9 |

I expected the 70 pings a second to be most of it. The profile was flat, with 400 context switches a second at about 125 µs each: every tenant had timers of its own, and each woke a parked runtime with cold caches. The 140 kB membership listing, the other suspect, was never near the top.

The price is that the failure of an idle owner that nobody calls is noticed after up to 7 s in a large cluster, rather than 2.5. A request still finds it in milliseconds.

### Keepalive probes
600 servers without a tenant used 12 to 15% of their machines of four cores, whose network is a tunnel. Each has a data connection to every other, which [sent a probe every 2 s](bugs/219-silent-data-connection.md): 600 packets a second for each server. The probes now run only while a call waits, and otherwise once a minute. With 100 empty servers, a server's peer packets fell from 171 to 90 a second, in one run each. The price is that an idle connection that has failed alone is found within about two minutes instead of 8 s, so a call is more likely to meet it and wait 6 s.
