# Fetching pages before the verdict

## Problem
At 600 servers the first store request left 122 / 912 ms (median / p99) after a rack's loss, against a target of 30 / 100. On 18 idle machines with round trips of 2 ms it left after 55 at the median. Every step of detection waited for the one before it, and each could meet a stall.

## The steps in series
Three servers and a driver had round trips of 20 ms between all of them (`tests/cases/support/links.py`), and a store of 55 ms. Each cell is one run: the time from the request to its first store request, and to its answer. An **idle** client has had no request for 50 s, and so has no socket, as most tenants of a fleet.

| Fault, client | Request | `d613e2b9` | With early hedges |
|---|---|---|---|
| Silent, warm | Hot read | 197 | 136 |
| | Cold read | 169; 237 | 103; 170 |
| | `bucket` write | 167; 301 | 59; 257 |
| | `replicated` write | 165; 372 | 59; 333 |
| Silent, idle | Hot read | 236 | 133 |
| | Cold read | 248; 331 | 107; 176 |
| | `bucket` write | 248; 381 | 57; 235 |
| | `replicated` write | 201; 417 | 57; 313 |
| Refused, warm | Hot read | 69 | 67 |
| | Cold read | 35; 105 | 36; 105 |
| | `bucket` write | 47; 175 | 36; 183 |
| | `replicated` write | 47; 196 | 36; 221 |
| Refused, idle | Hot read | 128 | 107 |
| | Cold read | 97; 171 | 76; 149 |
| | `bucket` write | 100; 231 | 55; 204 |
| | `replicated` write | 100; 249 | 55; 238 |

A silent loss took 8.5 round trips, and 12 for an idle client: two until the ping, two until it was late, one to connect to the standby, one for the question, two for the standby's ping, two for a second connection and its proof of the cluster if the witness had answered first, and half of one for the copy. Now a read takes 5, and a write 3. Only the last half crosses the network; the rest are the client's timers. A killed server of real size is [silent at first](benchmark-failover.md#a-crash-is-silent-at-first).

## Changes
| Change | Saves, in round trips |
|---|---|
| A late ping makes the owner a suspect. The standby gets the read at once, and runs it beside its own ping and the witness's query | 4 |
| Any other request is sent as a prefetch, without its key. The response is also the verdict | 4, for the pages |
| The connection to the standby, and [its proof of the cluster](bugs/353-stale-route-sends-token-elsewhere.md), overlap the wait for the ping | 2 for an idle client |
| A request that has no socket yet goes to the standby as its only copy | The verdict |
| A write pings at once, if the tenant's last one took long enough to cause a ping anyway | 2 |
| Any response can lower the estimate of the round trip, whose only sample may have met a stall | Not measured |

Two changes followed:

- **Equal prefetches of one state share their passes** (`1e200862`). A write is prefetched on the suspicion, during the takeover and before its run. On 18 machines, 9 of 339 first requests also reached a stalled standby a second time, through the witness. Its own gain was not measured.
- **The prefetch starts the owner lookup too.** On those machines a write's pages left at 20 ms, but its copy arrived at 45 to 75, and only then began the check of the rack and the seal's preparation. With round trips of 20 ms and the [shorter takeovers](takeover-round-trips.md), a warm client's `bucket` write went from 277 to 218 ms and its `replicated` one from 279 to 257; an idle client's went from 235 to 225 and from 261 to 253. Each is one run.

A write gets a prefetch and not a copy, because the success of a first copy must be confirmed once a repeat has been sent, and a large response cannot be replayed. A false suspicion would then cost a round trip, or an error. The prefetch has a path of its own, as `0059abb1` would execute a request with an unknown header.

Against servers of `0059abb1`, the new client's cold read took 114; 185 and its `bucket` write 136; 269. Those servers forward an early hedge to the owner. The old client is as fast against new servers as before.

## On one machine
`rack-loss --applications tracker:40MB,shop:40MB,chat:40MB --median-size 40MB --aging-writes 200 --history 30 --tenants 100 --rate 700`, without LTO, at about 24% CPU. The commits ran alternately three times on a quiet machine, each time with four seeds side by side. Cells are the three medians, in ms after the fault.

| | Samples in each | `b1763e15` | `aeffed17` |
|---|---|---|---|
| First store request | 221 to 234 | 27, 28, 27 | 22, 20, 22 |
| Read, list or join without a miss | 34 to 50 | 36, 36, 37 | 32, 32, 27 |
| Indexed read without a miss | 11 to 26 | 29, 31, 35 | 37, 26, 26 |
| Any indexed read | 102 to 125 | 75, 71, 79 | 69, 71, 76 |
| `bucket` write | 28 to 43 | 150, 143, 139 | 133, 129, 133 |
| `replicated` write | 22 to 36 | 157, 158, 164 | 151, 170, 166 |
| The mix; its p99 | 305 to 326 | 115, 106, 108; 248, 208, 206 | 104, 98, 108; 213, 232, 232 |

So loopback gains about 6 ms, and nothing in the tail. **A hot read misses its target of 20.** In the log of a busy machine, such reads reached the standby after 9 to 31 ms, and then spent 9 to 34 in their first run and the witness's query, on a core that all inherited tenants shared. Those two parts were not separated.

## At 600 servers
One run of `1e200862`, which also has other changes, with 14% of the servers' CPU and 18% of the clients' stolen. The first store request left after **78 / 651 ms** (median / p99), against 122 / 912 before and a target of 30 / 100. With a loaded standby, the median of each loss was 38 to 54 for writes and 61 to 96 for reads.

Of 2,970 single cold reads in the later five losses, 1,911 ran as early reads. They reached the standby at 32 ms at the median, of which about 6 precede the request, and their first store request reached the store 20 ms later, of which run-ahead took 7. The others passed through the router and began at 71. Their logs do not say whether they met a backoff, or were late for another reason and found the suspicion confirmed. So the client's two waits, run-ahead and the way to the store exceed 30 ms even without a stall.

## False suspicions
A live owner gets no hedge: the standby refuses it when its own ping is answered, and drops its work. For 250 ms after that, neither the client nor the standby starts work for a suspicion of that server. So an overloaded owner gets only the standby's shared ping, and a takeover has the same conditions as before.

On the quiet machine, neither build had a false failover, and the store requests and CPU before a fault were within each other's ranges. With a load average of 90 on 32 cores and a backoff of 1 s, 18,300 requests caused 937 false suspicions. Of those, 517 started work on a standby, and clients sent 7% more pings. No run had a false failover. A third of the hot first reads there seemed to meet the backoff, which is why it was shortened; that was not measured again.

At 600 servers, with 250 ms, the sampled counters had 15 false suspicions for each 100 answered pipelines, setup included. Of those, 11 started work on a standby, and standbys answered 2 more reads before their ping ended. The store requests of that work were not counted apart. That build did not start the lookup early, which adds up to five pings to each false suspicion of a write.

A write's standby starts its ping about three round trips earlier, so a stall that is shorter by that much now reaches the takeover timeout.

## Not built
- **Repeating a slow standby's request on another server.** On 18 machines, 105 of the 123 answers over 300 ms were on five servers, each with 10 to 33 of them, and waited for run-ahead. Another server would first open the tenant from the bucket, in about 200 ms, and a read there needs the slow standby's vote. A repeat after 150 ms would thus help only answers over about 400, and would add an open for each tenant where all servers are slow. An even spread of standbys removes the cause.
- **A hedge of a read after one wait, without a ping.** It would save 3 ms and two round trips, but every slow or cold read of a healthy owner would start store reads on its standby. An idle client would gain only 4 ms, as its connection to the standby takes two round trips.
- **Skipping the proof of the cluster.** No token or SQL may precede it. After a refused connection it is still in series.
