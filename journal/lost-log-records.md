# Telling a lost log record from a failed pipeline

## Problem

The log is the contiguous run of records after the floor. When a middle record was deleted, every reader took the hole for the end. `verify` and `restore` succeeded with an older state, and the next owner put its seal in the hole, which discarded the acknowledged commits after it. A black-box test showed it.

"A record after a hole is an error" is wrong. An owner has up to 12 records in flight, and when it fails, slot 7 may be stored and slot 6 not. Nothing after that hole was acknowledged, and a successor must seal it.

## Options

| Option | Why not |
|---|---|
| Each record holds the checksum of the one before | A pipelined record knows its predecessor's bytes whether or not they were stored, so both holes look alike |
| An error when a record lies more than 12 slots past the hole | Most tails are shorter than 12 |
| LIST the log | It returns positions, which still do not tell the holes apart, and with retention it has millions of keys |
| No pipeline | A hot tenant's commits would wait for up to two round trips |
| **Each commit records how many slots were durable when it was sent** | Chosen: one to three bytes, and a proof that anyone can check |

## Details that were easy to get wrong

- **A live owner races the reader.** Slot 6 is read while free, and slot 9, read 40 ms later, says that 6 is durable. So only a proof seen before the request counts; otherwise the slot is read again.
- **A collected slot also looks free.** The floor check comes first.
- **A seal can be the lost record.** No commit vouches for it, so the first catch-up also requests slot 0 of the next epoch.
- **A seal may already be in the hole.** A seal that a later commit contradicts is an error too, and a successor that has seen a proof writes no seal.
- **The hole may be in the last slot of the window**, with nothing after it to look at. A first catch-up then reads another window.

## Cost

To find a proof, a reader must wait for the slots after the end. With latency uniform from 30 to 80 ms and each request sent twice, the median of the slowest of 17 requests is 70 ms, against 65 ms for 7 (calculated, not measured). Only the first catch-up of an open log waits like this. Later probes and seals, which are a standby's path in a failover, look only at responses that have already arrived.

The loss of the last records stays undetectable, and so does a run of lost records longer than the window: 16 slots or more for a server, 64 for `verify`, `restore` and `fork`.

## Other faults that the same review found

| Fault | Found by | Fix |
|---|---|---|
| The encoder took the overflow pages of a subtree whose leaves another had taken, and stored them nowhere. It needs a page that parses in two roles, as under a stale layout hint | Reading; 3,000 random damaged trees did not hit it, so it has a constructed test | Take them only with the leaves. A layer with an unindexed page now fails to encode |
| A manifest whose layers end before its txid gave an older state, and a descriptor could ask for 2^40 segments | Reading | Validate on decode, and before each write |
| `verify` took trailers from the boot pack, and skipped the second copies of interior pages | Reading | It reads every stored byte |
| A sweep between the request and the seal withdrew the request for good. A crash after the tombstone left the registry entry, and a late delete could remove a new tenant's | Reading | Whoever deletes one of these keys reads the manifest afterwards and puts it back if needed |
| A creation that died kept its uploads and pins for ever | Reading | It requests a sweep first, which cancels it after 24 hours |
| A superseded creation left a registry entry | A test of the fix above | Clean up after any failure |
| A peer's in-flight count overflowed | Mutation, after 500,000 messages | Saturate |

Seven planted bugs checked the tests: no pins, no protection of running jobs, trust in an old manifest, a page from any layer, a fill over a present page, sync counts from zero, and the encoder fault. All are caught now. At first the test of a late fill response passed with its planted bug: it paused the fill after a fixed 5 to 75 ms, and the fill had not reached its bulk read by then. It now waits for that read.

Long runs with no other finding: 2,000 backup schedules of 150 steps; 600 volume schedules of 100 steps; 3,000,000 mutations each of frames, index blocks and B-tree pages; 300,000 trailers; 100,000 manifests, boot packs and log records; 10,000 damaged trees; 30,000 presence files; 1,000,000 peer messages.
