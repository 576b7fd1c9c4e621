# Leases and failure detection

## Problem

An owner should read without a round trip to the bucket, and a successor should write within a round trip of a failure. A silent failure must be noticed in about 20 ms, yet 600 idle servers must stay under 5% of a core.

## Leases

| Option | Verdict |
|---|---|
| No lease; probe the log for each read | Correct, and the fallback. Each read takes 55 ms |
| A server lease that a successor revokes by compare-and-swap | Two round trips, and contention with the holder's renewals |
| The same by plain PUT of a random value | A late duplicate of an older PUT restores the old value and hides a revocation |
| **Create-only notices, one for each tenant and epoch, which the owner lists** | Chosen. The set only grows, and the owner learns exactly what it lost, so a lapse needs no recheck of every tenant |
| A short lease for each pair of servers, renewed by heartbeat | Needs 40 messages a second for each pair while idle |
| **A short lease for each tenant, requested by reads** | Chosen. Idle tenants cost nothing, and its 45 ms pass while the seal is in flight |

The model check found two stale reads in the first written form, both from a server using an epoch that it had implicitly given up; see `model-check.md`. One minimum epoch for each tenant fixes both.

A seal names no standby. Choosing one takes pings, which in a silent rack loss wait on dead candidates, so the first commit names it instead.

## Detection

Nothing is pinged unless something waits on it. A read's hedge to the standby needs no agreement, so its threshold can be tiny. Only writes need a takeover.

| Step | Threshold | What happened |
|---|---|---|
| First form | Reads 30 ms, takeover 400 ms; a closed connection at once | A killed server's sockets close only after 100 to 240 ms, as the kernel frees its memory first. So a crash is silent for the whole budget, and the fast path for a reset hardly matters |
| Shorter | Reads 17 ms; takeover 60 ms plus three times the slowest recent ping | With 7 servers on 8 cores, saturated owners missed pings. Their reads went to standbys that were still cold, which cost more CPU. In 3.5 s: 29,000 urgent GETs, 1,173 reads without a lease, 1,937 throttled requests |
| Pings and grants on their own thread, and smaller first probes | The same | 11,000 urgent GETs, 39 reads without a lease, none throttled |

Silence is counted in timer ticks rather than elapsed time, so a pause of the observer does not count against the peer. A thread that answers pings could hide stuck workers, so it stops answering when they have not run for 10 s.

A takeover needs two independent silences, the router's and the standby's, so one lost packet does not cause one. When one is wrong, the fill waits up to 2 s for the old owner, and the tenant is passed back to it.

## What the simulation added

Two servers that could reach the bucket but not each other sealed each other every 0.2 to 0.6 s. Neither lived the 2.2 s needed to commit. A deposed owner now waits 5 s before it takes a tenant back from a successor that it cannot reach. A router that alone cannot reach the owner relays writes through the standby.

## False failovers from one lost packet

Four false failovers in a crash of a rack were unexplained (`rack-loss.md`). The claim above, that one lost packet cannot cause one, is wrong. The router's silence is only 4 to 12 ms, which any busy moment supplies. The standby's is one ping on one TCP connection, and a lost segment with nothing behind it is sent again after 200 ms. Links are saturated just after a rack loss, so that is when packets are lost.

My first guess was CPU starvation. It did not reproduce: six servers on two cores, with 100 spinning processes on those cores for 2 s in every 10, gave no failover on `5647c01`. The scheduler favours the idle ping thread, and the jitter margin covers the rest.

A proxy before each peer port that holds one in 1,000 reads for 200 ms did. Six servers, 24 tenants under writes, three runs of 60 s with 124 to 185 stalls each. The machine was busy, and overloaded in the third run:

| Build | Failovers, stalled packets | Failovers, spinning processes |
|---|---|---|
| `5647c01` | 0, 4, 4 | 0 (one run) |
| An overdue ping is repeated on the data lane; margin of 3 times the jitter (`18e5441`) | 0, 0, 2 | 0, 0, 0 |
| The same with a margin of 1 time (`56bf293`) | 0, 0, 1 | 1, 0, 0 |

No request failed in any run. `tests/detection.rs` delays only the control lane, and fails without the second ping. This is a sufficient cause; nothing recorded in that campaign can show that it was the actual one. An owner whose whole process stops for longer than the takeover timeout is still replaced, as it must be.

Counting any message from the peer as a sign of life was rejected. In a one-way partition its requests would arrive for ever while ours do not.

A stuck control connection would now go unnoticed, as pings succeed on the other lane, so it has a `TCP_USER_TIMEOUT` of 3 s.

The detector is now a type without I/O or a clock, `FailureDetector`, and `Peers` only feeds it. The first silence beyond the jitter margin also makes the store client hold its background requests.

## A server that can list and write, but not read

The independent check found that a server whose GETs alone fail keeps its bucket lease, which is a listing. It was never cut off, and as a standby it blocked the failover for as long as the fault lasted. A missing right to decrypt does that on S3. Our checks had missed it because the simulation failed all of a server's requests, or its writes, and never its GETs. With that fault added, 5 of 60 `store-cutoff` seeds made no progress in 30 s.

| Option | Verdict |
|---|---|
| Renew the lease with a GET too | Every idle server would pay 1.25 more requests a second, and slow GETs would end votes |
| Report failing GETs in the ping, as the lease is | If GETs fail everywhere, idle peers do not know yet, so tenants would move to them |
| **Once GETs have gone unanswered for 3 s under a live lease, probe a random prefix here and on six peers** | Chosen. It costs nothing until GETs fail, and the live lease shows that the link is not merely slow |

That alone left 8 of 150 seeds failing. The standby had written its seal, the hedged copy had been refused, and it could not read the slot to learn that the seal was its own. It asked a peer to succeed it in the old epoch, which the peer declined, as that epoch had ended. It now asks again for the epoch that the reply names. One seed in 300 was left, in which a request kept waiting for a page on the deposed server.

That trace also showed that a request whose pages cannot be read fails after up to 30 s, not the 10 that the manual gave: the prefetch, run-ahead and the read itself each wait out a timeout. Remembering a failed fetch would shorten that, but would also fail requests just after the store has returned. The manual now gives the true bound.
