# When a standby takes over

## Problem

With replica groups a hot write after a failure is detection, one LAN round trip and one PUT. The first run on real machines (192 servers, 280 tenants lost) still took 172 / 536 ms after a crash and 279 / 602 after a silent failure (median / p99), against a target of 150.

I expected the time to be in the protocol: a promise that missed its 25 ms, or a seal that lost its slot. The takeover log ruled that out. From the decision to the durable seal, commit included, most takeovers took 45 to 90 ms, which is one PUT. The decisions themselves were spread from 64 to 358 ms after the fault.

The timeout was 45 ms plus three times the longest recent silence of *any* live peer, with a half-life of 10 s. On virtual machines some ping is 30 to 100 ms late every few seconds, so the margin was most of the timeout.

## Options

| Option | Verdict |
|---|---|
| A margin for each peer, from its own history | Pings are on demand, so most peers have no history, and each would be replaced once by mistake |
| Require the witness to find the owner silent too | A stalled host is silent to both |
| **Ask other hosts of the owner's rack** | Chosen. Stalls of different hosts are independent. If a second host is silent for 30 ms with the owner, while a host in another rack answers, it is neither a stall nor this server's link. Servers on one host do not count for each other |
| **One times the longest silence, in place of three** | Chosen for the loss of one server. The factor of three dated from before pings had their own thread and were repeated on a second connection |

## Result

Both changes went in together, in `e8ca6e2`. A rack's loss uses only the first.

| | Before | After |
|---|---|---|
| Hot write after a rack loss, median | 172 ms (crash), 279 (silent) | 125 ms: 48 until SQL runs, and 71 for the PUT |
| False failovers in four rack losses | | 0 |
| False failovers under CPU bursts on one machine, three runs | 0, 0, 0 | 1, 0, 0 |

The last row is the price of the smaller margin. The p99 of that run stayed at 336 to 488 ms, all of it in tenants with a full-text index, whose writes miss pages several times in a row.

## Whose silence it is

On real machines, failovers from a live server rose from 2 to 16 in 12 rack losses, and clustered on a few machines. There are two ways to get one.

**The owner's host stalls** for longer than the timeout while a write waits. Nothing can tell that from a failure in 45 ms, and the write is answered sooner by the takeover than it would be by waiting. It costs the tenant's open transactions, and cold reads until the tenant is passed back. A longer timeout trades it directly against the first write. I considered having each server report its own recent stalls, to give a margin for each peer. A timer does not see a stall of the network, which is what virtual machines showed, so I did not build it.

**The standby's own link stalls,** or the whole network is slow. The rule for a rack already asked a host elsewhere, but the rule for one server did not. In virtual time, a stall of 40 ms on the standby's link deposed a healthy owner. Under a general overload every ping is late, the margin is capped at 250 ms, and so every waiting write became a takeover. Now both rules wait for a host in a third rack to answer, and then for as long again as it took. Stalls of 40 to 380 ms move nothing, and the usual case pays nothing, as two round trips fit into 30 ms. If no other rack answers, 400 ms and the margin suffice, so that the last server of a cluster still takes over.

The same test now lets a router pass over a silent standby. It had waited 100 ms and the margin, even with the standby's whole rack silent.

| Owner's and standby's racks lost, in virtual time with an instant store | Before | After |
|---|---|---|
| First read | 99 ms | 31 ms |
| First write, which waits out the bucket leases | 2,204 ms | 2,136 ms |

On real machines the margin is added to the first column only. Neither change has been measured by itself there.

If those racks still reach the bucket, but no peer, the same write took 9.4 s. I did not trace it; the likely cause is the isolated standby deposing the witness, which then waits out its backoff of 5 s.

Neither was the main cause. Tests on a busy machine later showed that a probe which read its result late took *any* overdue ping for a silence past the timeout; [flaky-tests.md](flaky-tests.md) has that fix. With both fixes, seven losses of one rack on 12 real servers had no failover from a live server, and the loss of two racks at once had four. `5647c01` also had none in four losses there, so these machines do not show the gain.

## A cold write no longer blocks the others

The same runs showed a hot write waiting 474 ms behind a cold one of its tenant. Writers prefetch before they take the write lock, but a miss that run-ahead did not predict was waited for under the lock.

Aborting at the first miss and retrying would pay one attempt for each serial miss. Instead the writer drops the lock and goes on as a dry run, which fetches exactly the pages that it needs. At its commit it takes the lock again. If no other writer came, it commits, and nothing was wasted. Otherwise it commits nothing and runs once more on local pages. This applies only to a request that is a whole stream and has not committed yet. It was not timed by itself; a test with a gated store shows the second writer committing while the first waits.
