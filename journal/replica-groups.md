# Replica groups

## Problem

In `5647c01` the bucket did three jobs besides holding pages: it told a standby that it was current, it fenced the old owner, and it took every commit. On 24 servers of 8 cores a hot read after a rack loss took 99 / 181 ms (median / p99), of which 62 were the log probe, and it cost 11 store requests although it needed no page. A hot write took 226 / 490: detection, a seal, and then a commit. A tenant ran 15 interactive transactions a second.

The plan was a group of owner, standby and witness with nine safety rules. This entry records where the built protocol departs from that plan and why. `model-check.md` has the check, `write-ahead-log.md` the disks, and `takeover-timeout.md` the detection. I worked from the plan's summaries of celld and Neon's safekeepers, and did not read their recovery code.

## One machine, stepped under a lock

`pagefill-protocol` is `step(event, now) -> actions`. The plan had one task for each tenant that owns the machine. I step it inline under a mutex instead:

- The log head, the volume and the role must change together. With a task, a head that contradicts an announced entry and the discard of that entry are two messages, and a read can run between them. Inline, `DiscardUnstored` and `ApplyHead` are consecutive actions under one lock.
- A read under a lease costs one lock and no task switch.
- A witness has no task at all while it is idle.

The machine decides only what is safe. Who takes over, and when, stays in the server, because a wrong choice there costs time and nothing else.

After each event the machine runs one `advance` that does whatever its state calls for. Timers are comparisons inside it that request a tick. This removed the class of bug in which one event handler forgets a follow-up, and it lets a model checker fire a tick at any time.

## Departures from the plan

| Plan | Built | Why |
|---|---|---|
| Members ship a tail that the owner has not; batches are identified by txid, and a writer that loses a slot ships the rest | Only the owner writes commit records in a replicated epoch. A successor puts the tail **inside its seal** | With two writers and pipelining, batch boundaries differ: the other's slot n ends at txid 3 and the owner's slot n+1, already in flight, starts at 6. Either records that do not follow must be legal, which weakens validation, or nobody may pipeline, which makes the fallback to the bucket slower than the `bucket` level. One writer keeps both, and tail plus seal is one PUT instead of two |
| A member durably promises before any seal | Promises are in memory | A member is a process. After a restart it is not in the group, so it cannot accept what it promised not to |
| A reader that an entry in doubt blocks completes it | It is sent to the owner, which demands a takeover if the owner has failed | It is the path that writes take anyway, and works at both levels. It costs such a read the takeover timeout, about 35 ms more. Only reads of pages that were in flight at the failure pay |
| An epoch with no group runs the old protocol, as separate code | A group of one or two is the same machine with other quorums | Two members: any one fences, and the standby confirms reads with the bucket. `--disable witness` selects it, which is also the ablation |
| Entries are identified by txid | By index in the epoch; `LogState.entry_count` says how many are in the bucket | The record that tells successors "earlier groups are fenced" has no txid. At the `bucket` level the index is the slot, so a successor knows where its seal goes |

I considered announcing and writing the PUT at the same time, which saves a LAN round trip on each commit. It is wrong: an outsider can read such a record from the bucket and reveal it, after which a standby and witness that never heard of it answer with the older state.

## Changing a group by seal

A change of standby used to be a field of a commit. Making every change a seal leaves one mechanism to prove, but a rack loss takes a peer from 4,000 tenants, and a seal used to end an ownership with its streams and caches. So an `Owner` now spans the epochs that it seals itself:

- Its seal is pipelined behind its records in flight. It holds the announced entries that were not sent yet.
- Entries that no peer has yet are carried into the next epoch under new indexes. If the standby had one after all, and completes it first, the seal loses that slot and moves to the next.
- Reads go on under the old group's lease until the seal has won, and then under the new one's. That is safe because the old group stays in `unsettled` until the next commit record, so any successor fences both.

The cost is one store round trip for the commits that arrive during the seal, and one small object for each change that is never deleted.

## The commit in the seal

A successor that has both peers' promises knows every announced entry, so it can execute the waiting write before it owns anything. My first thought was to wait about 10 ms for that commit and then seal. A cold write would then finish its pages while the seal was in flight, wait for it, and pay a second PUT. Sealing only when the commit is ready (or after 400 ms) costs nothing, as reads do not need the seal: the witness answers a query from the one candidate that it has promised.

At first a successor of a replicated epoch always sealed at once, as its commit would then take only a LAN round trip. That overlooked the commonest small cluster: with three racks and one lost, the new group is not replicated, so the first write paid two PUTs (184 ms at the median in a smoke run, against 125 at `bucket`). The choice now depends on the new group.

Such a successor has no epoch yet. It gives routers the position "last slot of the epoch that I am ending", which sorts after every route of the old owner and before every route of the next epoch. That let `min_epoch` go from the messages.

## Retries without a new epoch

A lost reply used to force a new epoch, since only a seal could rule out the first attempt. That expired every transaction of the tenant. Now attempts are numbered, and the owner keeps the requests that are running or were retried. A retry waits for the earlier attempt, a late earlier attempt is dropped, and a stream is named after its last request, so even a lost reply inside a transaction is replayed.

A retry also carries the epoch of its first attempt. If the tenant's `first_epoch` is later, the name was deleted and created again, and the answer is `OUTCOME_UNKNOWN`. Our checks had missed that double application because no workload deleted a tenant while retries were in flight.

## A server without the store

Only a stalled commit used to reveal it, so under reads it kept its tenants for good, and a standby in that state blocked failovers. The bucket lease is a probe that every server runs anyway. A server whose lease has lapsed while sampled peers report live ones, three times in a row, is cut off: it refuses what others can do, asks a peer to succeed it, and fails `/health`. The comparison with peers matters. Without it, an outage of the whole store would make every server refuse and fail its health check, although replicated tenants can go on.

The first rule was "my lease has lapsed and *any* of three peers has one". In a rehearsal with 576 servers, one store shard ran out of descriptors and failed the leases' prefix for some servers at a time. They gave up their tenants 4,002 times, which caused 139,066 takeovers and did not end in three minutes. Now half of six peers must have access, and a read under a random other prefix must fail as well. A server whose lease alone fails keeps its tenants: its two peers' votes, or the bucket's log, confirm its reads.

## What I got wrong

| Mistake | Found by | Fix |
|---|---|---|
| A candidate adopted an entry that only the owner had, and wrote it to the slot where another candidate had executed its own commit | Model check | At the `bucket` level the owner's tail is ignored |
| A peer that had sent a deleting seal still confirmed reads on its promise to itself | Model check | That promise becomes a promise to an unknown successor |
| After owner and standby were lost, reads took 2.3 s like the writes. A write had executed at once, and held back the reads of its pages while it waited for the revocations | Fault harness | Writes fetch their pages, and execute only once earlier groups are fenced |
| A shipped batch was one merged layer, so `restore --timestamp` could succeed with a state 10 s before the requested time | Fault harness | A batch holds one commit for each 250 ms. Not merging at all would put thousands of layers into a busy tenant's tail |
| Four corrupt replies for a log's mark made a server start a new log and orphan the intact one | Review | The start fails |
| The volume discarded announced entries by itself when the epoch changed, which would have dropped a successor's first commit as its seal won | Reading | Only the machine discards |

## Gains and costs

`rack-loss.md` has the series of commits on 24 real servers, one change at a time where they landed apart. The groups alone (`d29abb9`) took the median hot read after a rack loss from 99 to 41 ms. They gained nothing for a hot write until the takeover timeout fell (`takeover-timeout.md`). The commit in the seal saves one store round trip by itself: in virtual time, with a store of 55 ms, the first write after a silent rack loss takes 78 ms with it and 133 without (`tests/detection.rs`). The second call slot of a link and the yielding writer were not timed by themselves.

Tenants that lose only a peer were about as slow in the next 10 s as tenants that lost nothing: writes 94 / 359 ms against 95 / 314, and at `replicated` 46 / 1,118 against 37 / 917. The shared links cost more than the change of group.

## Left open

- **One tenant's `replicated` throughput** is 6,100 to 7,800 commits a second on 32 cores and 4,500 across machines, against 10,000. A profile of the owner on a busy machine was flat, with a quarter of the samples in the kernel's scheduler and wakeups. A commit crosses about fifteen task or thread boundaries.
- **Interactive transactions** reach 343 to 429 a second on loopback, against 500. Each reads a page that the previous one wrote, so the cycle is one commit and one client round trip.
- **The bill** at one write a second was 0.20 PUTs and 0.67 GETs a commit, where shipping alone predicts about 0.1 PUTs. Marks add 0.05 in a test of only 30 tenants on three servers. `store-bill.md` attributes the rest.
- Revocations for a process that has ended are never deleted, as nothing proves that a frozen process will not return.
