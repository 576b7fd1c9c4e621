# The round trips of a takeover

## Problem

Writes set the p99 after a rack's loss. A `bucket` write needs two store round trips and a `replicated` one needs one, but they took up to three and two. At 600 servers, a read that needed a takeover took over 1,100 ms.

## Causes and changes

Only the servers' scheduling changed. The machine's modes, messages and records are those of `0059abb1`. The server now sends `Flush` to a candidate that is not active yet, so the model does too.

| Cause | Change |
|---|---|
| A hot write, or a read of a page in doubt, sent the seal while an older write was fetching its pages. That one then waited for the seal, and for its own record | The seal waits for the writes whose lookups came first, for at most 1.5 late store reads after that lookup |
| A takeover for a read, or to a replicated group, read the end of the log and then sealed | It asks for the other peer's promise, as one for a `bucket` write did. That makes the read unnecessary, and lets requests run while the seal travels. If the promise is 25 ms late, the read runs too, and the first to end decides |
| The end of a replicated epoch waited for a [test write](bugs/072-store-outage-stops-replicated-tenant.md) | It does not if a second server of the owner's rack is silent too, and this server has written to the store in the last 2 s with no failure since |
| A successor has pinged two or three servers of a lost rack, and chose any other of them as its standby. A replicated commit then went through the bucket, and the group was changed again seconds later | The whole rack counts as suspected |
| A `replicated` write whose pages had arrived still followed the seal, and waited for three syncs: 10 to 127 ms on real machines | If its lookup is older than one late store read, it travels in the seal |
| The first record after the seal was sent once | It is hedged for 400 ms after a takeover |

**Cost.** If a rack is cut off within 2 s of the start of a store outage, or while the store refuses only one tenant's prefix, its replicated tenants now wait for the store even if the rack returns first. The stall of one server still waits for the test. A request that arrives behind a cold write can wait for that write's pages, up to about 120 ms after it arrived.

## Counts

`tests/cluster/takeover_round_trips.rs` counts them in virtual time.

## What failed

**Holding the seal for every waiting write** halved the `bucket` writes behind another record, from 18 of 242 to 9 of 238, and gained nothing: 81% and 80% met 200 ms. The first request is usually the oldest, and waited for the pages of later ones. So the oldest writes never wait.

**A new epoch's first record beside its seal** is the model's planted bug `CommitBesideSeal`: a record's key names no successor, so another one's seal would adopt it.
