# Model check of the protocol

## Problem

The replica groups add promises, read leases, revocations, commits inside a seal and logs donated by
restarted servers. Each looks right alone. Their failures need two candidates, a delayed message and a
lease that ends in one particular order, which a fault test rarely produces.

The first checker (`crates/pagefill-model` at 5647c01) had three hand-written models, of the log, the
leases and the retries. They found two stale reads in the first design, but shared no code with the
product, lacked two kinds of seal, and were composed only by argument. `tools/pagefill-model` now runs
the product's `Machine::step` on every server, and models only what is around it.

    cargo test -p pagefill-model                              # 13 s of CPU
    cargo run --release -p pagefill-model -- search --threads 8
    cargo run --release -p pagefill-model -- walk --count 1000000 --threads 8

## The model

| Part | What it does |
|---|---|
| Database | The list of its writes. Each write names the one before it, so a write on the wrong state is seen |
| Bucket | Create-if-absent slots, filled in any order, and revocations. A PUT may land at any later time, also after its sender has stopped |
| Network | A request or reply waits for any time. A call may fail and its request still arrive |
| Disks | A write-ahead log for each process. A sync may fail. A restart keeps it, drops what was not synced, empties it, or brings back an earlier copy |
| Time | One real time, and a rate for each clock. Only a `Wait` step moves it, and a due timer may fire late |
| Policy | None. Any server may open or close the tenant, read, or seal with any group and level at any moment |

### Properties without histories

Recording client histories would make equal protocol states distinct. Instead a write counts as
*revealed* as soon as anyone could learn of it: when it enters the bucket's log, or when any machine
reports it durable. That is earlier than any real client sees it, so it is stricter. After each step:

1. Revealed states form one chain, and the log is on it.
2. A revealed write is in the bucket or, in a replicated epoch, synced on all three disks.
3. A confirmed read's volume holds all that was revealed when the read began.
4. A volume never moves to a log that contradicts it without a discard.

A walk then ends with a fair run: every read and seal must be decided in 5 s, any chosen server must
take over and commit, and its writes must reach the bucket. If every member's log is lost, the
candidate must report that instead.

## Options

**Search or walks.** The old model replaced clocks by an ordering of timers, and reached 48 million
states with two successors. The product's machine holds real deadlines, call tokens and notices, so
one write, one read, one seal and one wait already passed 5 million states at the `bucket` level, and
did not finish in 100 s at `replicated`. Abstracting the machine would have brought back a second
copy of it. So there are both: many small scenarios, each searched whole, and walks of 400 steps with
3 to 5 servers and up to 12 seals. The walks found both counterexamples. The search finds one planted
bug that 30,000 walks miss.

**How a walk chooses.** Each walk draws its own rates of writes, reads, seals and restarts, and most
waits end exactly at a timer. At first it stalled random links and devices independently, and a member
that voted without its bucket lease took 14,392 walks to find. That bug needs a whole side cut off from
both the others and the bucket, for seconds. With such partitions it took 18 to 1,006 in five runs.

**Where to plant bugs.** A switch in the product, even behind a feature, is a switch that can ship.
The 13 bugs of the tests alter what a machine is told or what it is seen to do. Another 32 were
planted once in the source, by a patch that was not committed.

**Counterexamples** are reduced by deleting steps while the same kind of violation remains. A step
names its task by origin and kind, not by index, so that it survives the deletion of others.

## Counterexamples

Both were in the first version of the machine, and are fixed in 36a5153.

1. **A diverged volume** (walk 2,035). The owner has an entry that no peer has. Standby S gets the
   witness's promise, and executes its own write for the same slot. The witness W also becomes a
   candidate, takes the entry from the *owner's* promise, and writes it to that slot. The log then
   reaches S's txid with another write, and S would have acknowledged its own. In an epoch that is not
   replicated, a candidate now takes entries only from a peer.
2. **A stale read** (walk 3,377). A peer that has promised itself may still confirm reads, since only it
   can have committed later. But its own deletion seal may be in the bucket before its head shows it. The
   same holds for a commit in its seal, once it has stepped down and discarded that. In both cases its
   promise now counts as made to an unknown candidate.

One limit is in the design, and the model allows it explicitly. If the only member that answers has an
old copy of its log which the bucket's mark does not expose, the tail is silently shorter. Waiting for
two donors would close that, and would give up the recovery from any one disk.

## Results

No violation was found.

- 1,000,000 walks from seed 0 at 6935761, and 500,000 from seed 2,000,000 at 7871ccb.
- The searches below, with their states at 7871ccb. Each has one write, one seal and, where it names a reader, one read, after a
  first commit. The longest took 50 s on 3 threads of a busy machine.

| Scenario | `bucket` | `replicated` |
|---|---|---|
| A peer reads beside a small or large write, no seal | 1,480 | 2,802 |
| The same with two small writes | 28,485 | 77,541 |
| The standby takes over | 1,775 | 7,039 |
| ... and the owner reads | 202,560 | 1,846,885 |
| ... twice, the second time under its lease | 1,773,157 | not finished in 75 s |
| ... the standby reads | 24,688 | 84,510 |
| ... the witness reads | 122,120 | 419,225 |
| ... an outsider reads | 29,497 | 123,525 |
| ... two writes | 45,031 | 465,893 |
| ... 110 ms pass at any point | 221,220 | 879,765 |
| ... the standby reads, and any server closes the tenant | 160,788 | 376,664 |
| ... any member restarts, on an intact, empty or old disk | 150,899 | 5,653,826 |
| Both peers are candidates | 263,501 | not finished in 75 s |
| An outsider takes over | 25,436 | 76,470 |
| ... and the owner reads | 2,906,230 | not finished in 80 s |
| The owner or the standby deletes, and the standby reads | 124,696 | 226,584 |
| The owner changes the level | 10,297 | 13,047 |
| The owner drops its peers, and the standby reads | 63,671 | 210,282 |

A takeover by revocation needs two waits of seconds, between which every lease may be renewed. No such
search finished, so only the walks cover it.

### Planted bugs

Walks until the first violation, in five runs from different seeds. The tests require each. `planted.rs` has the current rule numbers.

| Rule | Bug | Least | Most |
|---|---|---|---|
| 1 | A new owner does not fence earlier groups | 35 | 2,567 |
| 2 | A member votes after its bucket lease | 18 | 549 |
| 2 | An entry is shipped that no peer has | 8 | 47 |
| 3 | A promise does not report the last grant | 1,738 | 12,054 |
| 4 | A restarted process votes in its old epoch | 1 | 55 |
| 4 | An empty disk counts as an empty log | 5 | 11,670 |
| 5 | The first commit is an object beside the seal | 30 | 180 |
| 6 | An entry in doubt is revealed | 1 | 2 |
| 6 | A failed sync counts | 13 | 166 |
| 7 | A peer reads without the announced entries | 1 | 14 |
| 8 | A seal leaves out the tail | 2 | 18 |
| 8 | A free slot confirms an outsider's read | 1 | 15 |
| 9 | A seal repeats the entries of the commit that took its slot | 2 | 12 |

Of the 32 bugs in the source, walks from seed 0 found 31, and 30,000 walks without a bug passed.

| Walks | Bugs |
|---|---|
| Under 30 | Two disks suffice; entries released early; no discard at a new epoch; no announcement; read without announced entries; free slot trusted; seal without tail; repeated entries |
| Under 600 | Durable past an own seal; a large entry durable on disks; a fence of one member; commit or final seal before the fence; earlier epochs always skipped; append or query after a promise; answers without grants confirm a `bucket` read |
| Under 8,000 | Each counterexample's fix undone (the deletion for 2); unsettled groups ignored; a revocation ignored, or waited for half as long; a grant, query or owner's vote without the bucket lease; a grant unreported, or forgotten at a new epoch; a lease timed from the reply; a commit in a seal, or a donor's tail, before the fence |
| 21,617 | No margin for clock rates |
| Not in 30,000 | Counterexample 2's fix undone for a step-down. The search with a close finds it |

## Wrong guesses

- The search was expected to find the unreported grant with one read. It takes two: the read that wins
  the lease is confirmed at once, and only a later one is stale.
- The first scenarios began with live grants and allowed no wait, so a fence could complete only through
  the owner's promise, and they missed the ordinary failover. The first state is now 110 ms later.
- A second call slot on each link (7167d61) and that change took one scenario from 72,000 states to 3.5
  million, and the tests from seconds to minutes. The tests keep only scenarios under 15,000 states.

## Idle closure, hedging and replay

An idle closure is a seal that names no owner, after which a successor fences nobody. The scenarios `idle-closure` search it with a reading standby and an outsider that reopens the tenant and writes: 131,488 states at `bucket` and 223,380 at `replicated`. They and the walks find a release that is sent before the fence. With a write by the first owner too, the search did not finish in 60 s.

`requests/replay.rs` has one read-modify-write transaction, two copies of each request, one replay, another writer and two owners: 513,758 states, and six planted bugs. The owners run the product's `KeyTable`. The client's rules are copied by hand, as `Delivery` and `Session` are asynchronous, so a change to them does not reach the model. The simulation and the fault harness run those.

## Entries without pages

The settlement of a key is an entry with the txid of the one before it. The model had none, and so missed that a seal dropped them (0154cca7). A third of the walks now submit them. They are in no database. One counts as revealed by the rule of `wait_for_submission`: the machine lists it as durable, or a later txid is durable. It must then be in the log, once, or on all three disks. That a submitted one is ever reported durable is not checked.

| Scenario, with two writes of either kind | `bucket` | `replicated` |
|---|---|---|
| The standby takes over | 176,310 | 1,650,218 |
| The owner drops its peers | 45,096 | 294,471 |

Those searches and 100,000 walks found no violation. The planted bug `DroppedPagelessEntry` is found by the search, and by walk 239. With 0154cca7 reverted in the source, walk 51 and the search in which the owner drops its peers fail. The takeover search passes with its two writes.

## Not covered

- The driver in `pagefill-cluster`, the write-ahead log's files, and gating by page. The model gates on
  the whole volume. The [simulation](simulation.md) runs those.
- Collected slots and retried requests, which are outside the machine. The old models checked their
  rules, which have since changed in detail; now only the simulation and the fault harness do.
- A monotonic clock that stops. The driver ends the bucket lease then.
- `Head` is computed by the model's own copy of the rules of `LogState::apply`.
- stateright identifies states by 64-bit hashes. At 6 million states, the chance that some pair collides
  is about 1 in a million.
