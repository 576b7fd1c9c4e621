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

## Deletions and restores

**Problem.** A tenant with no evicted record took every unknown key for new, although its name might have had another tenant. Deletion dropped the archives. After a restore in place, a record answered for a write that was gone.

**Rule.** A creation, an undeletion and a restore are discontinuities. A key whose position or record precedes one is obsolete, and a key that cannot prove that it follows one is undecidable. Neither runs.

| Key | Proof | Rejected, by reading |
|---|---|---|
| Timed, without a position | Its time is after the manifest's, as for evicted records. Otherwise a first copy is refused, and the client gets a position | Always refusing it makes a hedged first write unknown in every re-created tenant |
| Opaque | It is in no archive, those of deleted tenants included | Refusing all of them for 10 minutes after a creation; carrying only the state's 2,048 ids |
| A replay's | The epoch in the lost stream's baton | The stream's first epoch, which would fail every connection with a pragma after a restore |

A request without a key is repeated only if it cannot commit, with one exception: a replay of nothing but cursors carried no key. It now ends with an empty pipeline.

## A read settles a timed write

**Problem.** Timed keys first skipped the commit notice and the router's ping, so only their own client could settle them. `0fdca77` promised that for any read.

Each copy now has a deadline on the store's clock, and the client reports an unknown outcome 2 s after it. That bounds the start of a commit. It does not bound its announcement, which can reach a peer after that peer has confirmed a read.

| Option, judged by reading | Result |
|---|---|
| A notice before each write, as without a key | A LAN round trip for each write that follows 10 ms without one |
| Peers drop an announcement that is older than a read | The entry still lands through the owner's own seal, or its write-ahead log |
| **The peers' permission expires before the deadline** | Chosen. It lasts 3/4 of the client's timeout, at most 30 s, and is renewed in the background |

A permanent permission must be withdrawn, and an idle tenant must send nothing. So the first write after 27 s without one still pays the round trip, as does a client with a timeout under 4 s. A schema change may take hours, so its copies have no deadline and take the path of a write without a key. The model has five more planted bugs for this, and three for discontinuities.

## Unknown outcomes in the simulation

In 500 schedules of the profile `keys`, 27 timed writes stayed unknown for their client's 15 s. Its faults last up to 20 s, and other writes of the tenant succeeded in at most four of those seconds. Three had `OVERLOADED` from one copy while others queued for the write lock, and nothing settled the key. The client core had the same gap. It now sends `settle` copies after any failure in doubt, and so does the simulated client. The same seeds, whose schedules have changed, then had 12, and no write of the tenant succeeded during any of them.

## Cost

By the format, a record grows by 5 bytes for an opaque key and 11 for a timed one. A response of 4 KiB or more is compressed, and none is too large. A key with a deadline skips the router's ping, the route lookup and most commit notices.

Cursors take no key: their rows are not in the record, so a successor could not replay them.
