# The round trips of a takeover

## Problem

Writes set the p99 after a rack's loss. A `bucket` write needs two store round trips and a `replicated` one needs one, but they took up to four and two. At 600 servers, a read that needed a takeover took over 1,100 ms.

## Causes and changes

Only the servers' scheduling changed. The machine's modes, messages and records are those of `0059abb1`. The server now sends `Flush` to a candidate that is not active yet, so the model does too.

| Cause | Change |
|---|---|
| A takeover for a read, or to a replicated group, read the end of the log and then sealed. A write that arrived meanwhile waited for both, and then for its own record | It asks for the other peer's promise, as one for a `bucket` write did. That makes the read unnecessary, and lets requests run while the seal travels. If the promise is 25 ms late, the read runs too, and the first to end decides |
| The end of a replicated epoch waited for a [test write](bugs/072-store-outage-stops-replicated-tenant.md) | It does not if a second server of the owner's rack has just become silent too, and this server has its leases and has written to the store in the last 2 s with no failure since. The first form [ignored reads](bugs/477-rack-pause-in-read-outage-stops-tenant.md) |
| A successor has pinged two or three servers of a lost rack, and chose any other of them as its standby | The whole rack counts as suspected |
| A hot write, or a read of a page in doubt, sent the seal just before an older write had its pages | From half a late store read after the first write's lookup until 1.5, the seal waits for the oldest writes |
| A `replicated` write whose pages had arrived still followed the seal, and took 10 to 127 ms more on real machines | If its lookup is older than one late store read, it travels in the seal |
| The first record after the seal was sent once | It is hedged for 400 ms after a takeover |

**Cost.** If a rack is cut off within 400 ms of the start of a store outage, within 2 s of that of its writes alone, or while the store refuses only one tenant's prefix, its replicated tenants now wait for the store even if the rack returns first. The stall of one server still waits for the test. A request behind a cold write can wait one store round trip for that write's pages.

## Counts

In virtual time, with the fixture of `tests/cluster/takeover_round_trips.rs`: a store of 150 ms, a silent rack, and requests sent to the standby. Cells are ms before the changes, and then on `b2bb88ee`. "In flight" is a write that the peers have, and that is not durable. A crash saves up to 27 ms, and no round trip.

| First request | `bucket` | With network round trips of 10 ms | `replicated` | With 10 ms |
|---|---|---|---|---|
| Hot write | 177; 177 | 187; 187 | 304; 177 | 314; 197 |
| Cold write | 304; 304 | 304; 304 | 304; 177 | 314; 197 |
| Cold write, with one in flight | 304; 304 | 304; 304 | 304; 304 | 314; 314 |
| Read of a page in flight | 304; 177 | 314; 197 | 304; 304 | 314; 314 |
| Cold write beside that read | 327; 304 | 614; 304 | 304; 304 | 314; 314 |

The loss of a single server still costs a `replicated` write two round trips. So does an entry in doubt, since the candidate then stays inactive and reads the end of the log.

## Timing

Three alternating runs on a quiet machine of 32 cores, each of four seeds side by side:

```sh
taskset -c 0-7 pagefill-bench rack-loss --applications tracker:200MB,shop:200MB,chat:200MB,mail:200MB --rate 900 \
    --first-requests write,read,write,list,write,join --faults crash,silent,silent --seed N
```

| First writes | `d613e2b9` | The first form of these changes |
|---|---|---|
| `replicated`: medians; within 200 ms | 176, 175, 171; 174 of 220 | 155, 146, 161; 199 of 222 |
| `bucket` | 159, 163, 164; 196 of 242 | 154, 164, 164; 190 of 238 |

## What failed

- **Holding the seal for every waiting write** halved the `bucket` writes behind another record, from 18 of 242 to 9 of 238, and gained nothing: 81% and 80% met 200 ms. The first request is usually the oldest, and waited for the pages of later ones. So the oldest writes never wait.
- **Holding it from the start of the fetch** (`b2bb88ee`) turned a hot and a cold write of 177 and 327 ms into 304 each. An early seal overlaps the fetch anyway, so only a late one waits.
- **A new epoch's first record beside its seal** is the model's planted bug `CommitBesideSeal`: a record's key names no successor, so another one's seal would adopt it.
- **A commit in the seal of a closed tenant** is [unsafe](bugs/401-reopening-write-takes-four-round-trips.md).

## What stands in the way

On 18 servers of `b2bb88ee`, with one host for each rack and up to 30% of the CPU stolen, the median first write took 266 ms. In 30 of them, read one by one, the pages mostly arrived by 110 ms. The decision to take over came at 73 to 203, as the rule for a rack needs a second host and the jitter margin applied. The steps after it use no store:

| Step | Typical, in ms | Slowest |
|---|---|---|
| From the decision, through the promise, to the write's arrival at the executor | 10 to 60 | 321 |
| From there to the seal's PUT | 5 to 40 | 161 |
| From the PUT's end to the answer | 5 to 50 | About 110 |

So there the store's round trips are no longer the limit: the takeover timeout and the wait for a core are. The last step includes the append to the file of log ends, which crosses two threads and may wait 20 ms. Its share was not measured.
