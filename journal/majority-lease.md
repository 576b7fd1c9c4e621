# The majority lease

## Problem

The loss of any two members of a group cost a write 2.5 to 4.5 s, against a target of 800 ms. The survivor cannot tell two dead members from two that reach only each other and still confirm reads. So it revoked them through the bucket and waited out the bucket lease: 1.1 times 1.83 s. An owner that had lost both peers also took 400 to 900 ms to notice.

## Which waits are needed

| Lost | Who could still confirm a read | Wait |
|---|---|---|
| The owner and one peer | The owner, with that peer's grant | Needed |
| Both peers | The peers, by asking each other | Needed. My first guess was that a live owner could skip it. It could only while a peer holds a notice that the owner is writing, and an idle tenant has none |

So every pair needs a short lease. All three together do not, as the survivor's own promise stops them.

## Options

| Option, judged by reading | Verdict |
|---|---|
| Shorten the bucket lease to 400 ms | $52,000 a month of LISTs for 600 servers, against $9,700 |
| No lease while idle; a GET after each query arrives | Correct, but adds a store round trip to every hot read after a rack loss, whose target is 40 ms |
| Replace the LIST by a conditional GET | `0fdca77` revokes without changing that object. Any GET of over 200 ms would also send every owner's reads to the bucket |
| A flag that is only ever created | One round trip and no race, but a server that was once revoked stays slow until it restarts |
| A flag that its server deletes | A late DELETE hides the next revocation |
| **A second lease that only pairs need, on a token that a successor overwrites** | Chosen |

A lapse of the majority lease therefore costs a healthy group nothing: both peers' grants under the bucket lease give the owner its read lease. It costs a tenant that has lost a member one store round trip for each read. No policy looks at it, so it moves no tenant.

## Details

- **The token must never recur.** A retried PUT could land late and undo a suspension. So each attempt writes other random bytes, and only the version of the one that was acknowledged counts.
- **The suspension need not follow the revocation.** A new token counts only after a listing that was sent 1 s after it was stored. So a suspension holds for each revocation that is stored within 0.9 s of it. The witness sends it before it has opened the tenant, and an owner before its seal. One PUT serves all tenants of a server for 500 ms.
- **A suspension slows all groups of its server** for 1 to 2 s. It is sent only for a member that also misses its pings, and never when two members promise.
- **Beside `0fdca77`.** A member is suspended only if its record says version 4. A server of version 3 is sent no grant that needs the third member. New servers keep the bucket lease, as old ones wait only for that.
- **The owner's detection.** Two peers that both miss a ping for 100 ms are replaced at once if a request waits. A refused connection used to end a commit notice's call without any ping, which cost a crash up to 500 ms more than a silent failure.

## The bill

| Requests a second of one server | Before | After | $ a month for 600 servers |
|---|---|---|---|
| LIST | 1.25 | 0.71 | 9,720; 5,550 |
| GET | 0 | 6.6 | 0; 4,120 |

The listings return to 0.8 s while the majority lease has lapsed, or one took 200 ms. The GETs add 4,000 reads a second to such a fleet, over 16 prefixes. Once no server of version 3 can run, the token could stand for the bucket lease too, and the listings could go.

## The model

Six planted bugs cover the new rules. The existing walks found one of them in 20,000, since a lost member soon reads the successor's seal and stops. A quarter of the walks now cut one member off for good, and keep the log from the other two. Those find all six, in 69 to 16,165 walks. A quarter of all walks have servers of version 3. 400,000 walks without a bug passed.

## Results


In virtual time with a store of 55 ms (`tests/cluster/majority_lease.rs`), for each pair of roles at both levels, a read takes 174 to 341 ms and a write 669 to 777. Of that, 473 ms are the lease with its margins, and the rest is detection, the suspension and the commit.

Eight real servers without load, a dev build of `926d5964`, on a machine with a load average over 60. Each cell is 3 or 4 faults, half at each level, in ms from the signal. The lost servers were killed and started again after each.

| Lost | Frozen: read | Write | Killed: read | Write |
|---|---|---|---|---|
| Owner and standby | 410 to 481 | 741 to 781 | 301 to 376 | 528 to 587 |
| Owner and witness | 228 to 272 | 732 to 805 | 101 to 162 | 571 to 626 |
| Both peers | 261 to 341 | 699 to 770 | 147 to 215 | 537 to 613 |

A read after a frozen owner and standby misses its 400 ms. It waits for no lease, but for two detections in turn, the witness's open, its seal and its pages. If frozen servers are resumed instead, their late pings raise the jitter margin. Writes then took 865 to 1,083 ms in five faults of an earlier build, and 3,126 in one, whose cause was not found.

In two small rack-loss runs, one with the long-tailed store, 2 and 3 of 20 server processes had any lapse, at most 4 each.

The fault harness ran 135 partitions, freezes and store faults on three clusters without a violation. In `partitioned_pair_reads_stale_rows.py` the write waits 1.0 s beside one member of `0fdca77`, and 2.5 s if both or the writer run it.

**Cost.** In `cold_start_under_read_limit_never_recovers.py`, where three servers share 300 reads a second, the recovery went from 80 or 90 s to 90 or 100 s. Pausing the token's reads under throttling was rejected: after a rack loss each lapse adds a request for every read.

## Lapses, and the witness's read

Among 600 servers the lease lapsed 70 to 800 times a second, behind a store queue of 160 ms. Its reads ran in turn, so two of over 200 ms sufficed. They now overlap (`ac1d55cf`), which allows 250 ms at the same rate, and run on the [control thread](cpu-pressure.md). A shorter interval would allow more, and add requests just when the store is slow.

A read that reached the witness waited for its open and then 100 ms for a vote that could not come. The witness now pings the other two meanwhile, and asks for a takeover once both have an outage (`48169b7b`). A reply after 400 ms no longer raises the jitter margin.

`69eea0c4` on eight idle servers of a busy machine, with four faults for each cell, in ms:

| Lost | Frozen: read | Write | Killed: read | Write |
|---|---|---|---|---|
| Owner and standby | 310 to 382 | 747 to 792 | 183 to 293 | 538 to 626 |
| Owner and witness | 219 to 256 | 730 to 815 | 116 to 143 | 572 to 606 |
| Both peers | 207 to 293 | 681 to 753 | 90 to 152 | 539 to 605 |

One write of 24 missed its 800 ms. The same run on `16a380d8`, under more load, had a read of 442 and a write of 826. With the frozen servers resumed between faults, its reads took up to 581 and its writes up to 953, against 427 and 901 on `a657a6ed` in half as many faults. So the margin's change shows no gain.

What remains of a write is 100 ms of detection, the suspension's PUT, 473 ms of lease and the commit's PUT. Detecting in 45 ms would make a witness open the tenant whenever a standby is busy in a failover, so it was not tried. The write of 3,126 ms did not recur.
