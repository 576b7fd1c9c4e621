# Idempotency keys

**Problem.** Only a router could retry a write, under an id that it had made. A client that lost its entry server got `OUTCOME_UNKNOWN`, and could not hedge. The log state keeps 2,048 ids, half a second of a busy tenant, and no responses.

## Two kinds of key

An opaque key, such as a UUID, has no age. So its absence proves something only if the owner has every key of a stated period.

| Option, judged by reading | Why not |
|---|---|
| A hidden table | Changes the user's file, and adds pages to each commit |
| More ids in the manifest | It is rewritten at each compaction: 1.2 MB for 100,000 keys |
| Read the log back | 75,000 GETs for 10 minutes of a busy tenant |
| Memory only | Lost with two members, and at each idle closure |
| **An archive at each compaction** | Chosen. One PUT, only if the tail has such keys, and one listing after an open |

Archiving the client core's keys too would add that PUT to every tenant. So they are timed: they state when they were made, and an owner knows the latest time that it may have forgotten. A position alone would need a lookup before each write of an idle client. A time alone fails for 2 s after a manifest's floor. Either suffices.

## Outcomes without a commit

A copy can fail a constraint while another is still in the network, and that one can commit on the next owner. Recording every such outcome would cost each `UPDATE` of no rows a PUT. So only a repeat records it, in a commit without pages, and a client that has hedged ignores its first copy's response. A request in a stream needs no record, as its stream ends with its owner.

## What the checks found

- **Model** (70,063 states, 8 planted bugs). A commit without pages does not advance the log state's timestamp. After a skip to a manifest, its key lay above the floor, and ran again once evicted. The history now keeps the ids from the last transaction on. The model had this before any server did.
- **Reading.** A successor put its predecessor's epoch into batons until its seal won, so the deposed owner could have answered a final `STREAM_EXPIRED`.
- **Simulation.** With an idle timeout of 1 s, a tenant closed while a write waited for the fence, for ever. Timed writes also stayed unknown; a likely cause was a response that had left memory, so the owner now searches the log for it.

## Cost

By the format, a record grows by 5 bytes for an opaque key and 11 for a timed one. A response of 4 KiB or more is compressed, and none is too large. A timed key skips the commit notice, the router's ping and the route lookup, because its client never settles it by a read.

Cursors take no key: their rows are not in the record, so a successor could not replay them.
