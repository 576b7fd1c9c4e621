# One history checker, which enforces that a read settles a write

## Problem

The simulation and the fault harness each had a checker. Both treated a write with an unknown outcome as one that may commit at any later time, and each had a test that required this. `docs/guarantees.md` promises more: a read that begins after `OUTCOME_UNKNOWN`, or after the death of the server that had the request, settles the write. Only scripted tests protected the request leases, the router's confirmation and the commit notices, which provide that.

## Design

`pagefill-checker` has every rule about order. Each tool keeps only its schema: it maps a read to the set of states that explain it. Sharing one schema was rejected, as the simulation needs deletions and restores in place, and the harness needs triggers and secondary indexes.

An unknown write that was applied counts as completed from the time at which a read settles it, but only for SQL reads. The rule is strict: a read of other rows also orders the write before later ones. The harness applies it to `OUTCOME_UNKNOWN` only, because its clients cannot tell a dead server from a paused one. The simulation also applies it at once to a killed server, although its network leaves that server's connections open.

## What failed

The rule alone found little. With the router's confirmation removed, 4 of 200 default schedules failed, and with the other bugs below none: a random fault seldom hits a write that is waiting. The profile `lost-routers` loses a router while its write waits on a slow link or for the lock, and reads through every server at once.

| Planted bug | Failures in 200 schedules of `lost-routers` |
|---|---|
| The owner does not confirm the router | 79 |
| A request does not wait for abandoned writes | 38 |
| The owner sends no commit notice | 2 |
| The router does not wait out its lease before `OUTCOME_UNKNOWN` | 0, in two earlier forms of the profile |

The missing notice showed only once the owner's messages were blocked within 10 ms before the router's death; a longer gap lets the standby take over. The last bug needs an unknown outcome within 2 s of a renewal, which this profile does not produce. `late_requests.rs` has the scripted tests of leases.

The unchanged product passed 1,000 schedules of the profile. Of 2,800 default schedules, one failed, by recovering in 11.5 s instead of 11 s from the loss of an owner whose standby could not write to the store.
