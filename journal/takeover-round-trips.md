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

| First writes: medians; within 200 ms | Before | After |
|---|---|---|
| The first form, on `d613e2b9`: `replicated` | 176, 175, 171; 174 of 220 | 155, 146, 161; 199 of 222 |
| `bucket` | 159, 163, 164; 196 of 242 | 154, 164, 164; 190 of 238 |
| The final form without bug 477's fix, on `5ebd7cd4`: `replicated` | 196, 213, 184; 125 of 230 | 173, 180, 175; 154 of 226 |
| `bucket` | 155, 159, 161; 170 of 229 | 165, 161, 164; 168 of 238 |

So a `replicated` write gains about 20 ms. A `bucket` write gains nothing here, where few wait behind another, and may lose up to 5. The changes were not timed one by one. The two series ran on different machines; the second one's baseline has the longer tail, and the cause was not found.

## What failed

- **Holding the seal for every waiting write** halved the `bucket` writes behind another record, from 18 of 242 to 9 of 238, and gained nothing: 81% and 80% met 200 ms. The first request is usually the oldest, and waited for the pages of later ones. So the oldest writes never wait.
- **Holding it from the start of the fetch** (`b2bb88ee`) turned a hot and a cold write of 177 and 327 ms into 304 each. An early seal overlaps the fetch anyway, so only a late one waits.
- **A new epoch's first record beside its seal** is the model's planted bug `CommitBesideSeal`: a record's key names no successor, so another one's seal would adopt it.
- **A commit in the seal of a closed tenant** is [unsafe](bugs/401-reopening-write-takes-four-round-trips.md).

## What stands in the way

First writes with a loaded standby, in six losses of a rack of 600 servers on `1e200862`, which has `b2bb88ee`. Cells are median / p90 in ms, of about 1,070 writes each.

| | `bucket` | `replicated` |
|---|---|---|
| The lookup reaches the standby, after the fault | 82 / 209 | 87 / 204 |
| It decides to take over, after the fault | 136 / 349 | 143 / 370 |
| From there to the seal's PUT: the promise, and at `bucket` the write | 110 / 281 | 65 / 191 |
| The PUT | 62 / 86 | 62 / 88 |
| From its end to the answer | 28 / 120 | 82 / 215 |
| The answer, after the fault | 364 / 719 | 384 / 745 |

The first page has arrived by 116 ms at the median, so the PUT is most of the store's part. The rest is detection, and steps between servers and threads on busy machines; those were not split further. A `replicated` commit after the seal costs more there than a PUT does, which cancels its early seal. The last step also has the append to the file of log ends, which crosses two threads and may wait 20 ms.
