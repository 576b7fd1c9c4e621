# Model check of the protocol

## Problem

Commit, seal, lease, slot deletion and write retry each look right alone. Their failures need a
delayed response, a pause and a second takeover in one particular order, which a randomized fault
test rarely produces. `crates/pagefill-model` visits every order within small bounds with
stateright 0.31.

    cargo test -p pagefill-model -- --nocapture    # 16 s on 2 cores; prints every counterexample
    cargo run --release -p pagefill-model -- --threads 6

## Options

**One model or several.** A single model was not attempted: the log alone has 48 million states
with two successors, and the lease alone 11 million. The split follows a dependency. The log model
shows that the bucket behaves as one sequence of commits and seals with one owner per epoch, and
the lease and retry models assume that. The composition is an argument, not a checked result.

**Messages or shared state.** stateright's actor network would put every request and response in
the state. Instead, a sent PUT is one bit that stays set, and the store may apply it whenever its
slot is free. That covers late PUTs, duplicates and duplicates after deletion with no duplicate
budget. Learning a slot's content is a separate, optional step, which covers lost responses. In the
log model a crash is a process that takes no more steps; the lease model has explicit restarts
because an incarnation's identity matters there.

**Clocks or order.** Discrete clocks multiply the states and check only the chosen durations. The
protocol needs one fact: a timer that a holder started before the waiter started its own has expired
when the waiter's ends. So a completed wait expires exactly those timers, and nothing else expires.
This admits every execution that real clocks admit. It also means that the check says nothing about
drift margins, or about a monotonic clock that stops during a suspend.

**Client histories or invariants.** Recording histories for a linearizability tester makes equal
protocol states distinct. The log model instead keeps the first record ever stored in each slot,
which defines the true log, and requires a read to return a prefix of it that holds all that it held
at arrival. Reads change no shared state, so one read per execution suffices.

## Counterexamples to the first design

Both are stale reads in the lease protocol. Both were suspected while the rules were being turned
into transitions; the checker confirmed them and the fix. They remain as mutations.

1. **"A standby stops granting an epoch before it seals it" is too weak** (`GrantEarlierEpochs`).
   A owns epoch 0 with standby S. B seals epoch 0 and never commits. S seals epoch 1 and inherits
   the unsettled entry for epoch 0, which it settles because its last grant has expired. It never
   sealed epoch 0, so it grants it again. S commits, and A reads under a valid lease.
2. **A node cannot drop an epoch that it has not yet activated** (`ConfirmWithoutRetiring`,
   `DeleteNoticeWithoutRetiring`). B's seal is stored but the response is delayed. C seals B's
   epoch and asks B to drop it. B holds nothing and confirms, or deletes the notice as obsolete. C
   commits. B's response arrives; B activates the epoch, finds no notice and has a lease.

One rule fixes both. An incarnation keeps a minimum epoch per tenant, raises it past `e` before it
seals `e`, confirms a drop of `e` or deletes the notice for `e`, and never activates or grants an
epoch below it.

## Ambiguous rules

Each had a natural reading with a counterexample.

| Rule | Unsafe reading | Checked reading |
|---|---|---|
| The owner's probe shows no seal | Probe the next unsubmitted slot: a commit submitted after the read moves the probe past the seal. Or probe the first unconfirmed slot and accept an own commit: the seal is in the next slot. | Probe the slot after the read's snapshot. Free and an own commit both pass. |
| A new standby is used once the change is durable | With two changes in flight, use the first when it is durable. The log already names the second. | No lease while any change is pending. |
| A retry carries a txid that precedes the first attempt | Take it from a submitted commit. Txids past a seal are reused, so it can exceed the first attempt's. | A durable txid, frozen at the first attempt that may have been delivered. |
| A router that may have delivered a write | A refused retry, or a deposed owner's refusal, means "not executed". | The uncertainty persists, and an owner never refuses what it has submitted. |

A seal in a commit's own slot does not prove that the commit failed. The commit can be stored with
a lost response, compacted, deleted, and replaced by a stale successor's seal. A reachability
property demonstrates that state.

The log protocol had no counterexample. The owner needs no floor check, for commits or probes,
because the only records that can be deleted from its epoch's log are its own commits.
`DeleteSeals` shows that this depends on keeping seals.

## State counts

Every search is exhaustive and found no violation. Times are from a release build on a shared
machine, with 6 threads (3 for the lease model). The test rows gave identical counts on one core
and on six.

Log, always with compaction and deletion:

| Epochs | Slots per epoch | Commits | Successors | First window | Reader | States | Time |
|---|---|---|---|---|---|---|---|
| 2 | 3 | 3 | 1 | 1 | owner | 91,111 | test |
| 2 | 3 | 3 | 1 | 1 | follower | 850,597 | test |
| 2 | 3 | 2 | 2 | 2 | none | 471,052 | test |
| 3 | 2 | 2 | 2 | 2 | none | 348,048 | test |
| 2 | 5 | 5 | 1 | 1 | owner | 20,948,833 | 36 s |
| 2 | 4 | 4 | 1 | 1 | follower | 18,396,322 | 28 s |
| 2 | 4 | 4 | 2 | 1 | none | 47,542,115 | 93 s |
| 3 | 2 | 3 | 2 | 1 | owner | 3,416,110 | 3 s |
| 3 | 3 | 3 | 2 | 2 | none | 15,672,746 | 27 s |

Lease:

| Nodes | Epochs | Commits | Standby changes | Restarts | States | Time |
|---|---|---|---|---|---|---|
| 3 | 3 | 1 | 0 | 0 | 701,118 | test |
| 3 | 2 | 3 | 2 | 1 | 2,067,905 | test |
| 3 | 3 | 2 | 1 | 0 | 10,750,540 | 25 s |
| 3 | 3 | 1 | 0 | 1 | 2,822,878 | 7 s |
| 4 | 2 | 4 | 3 | 0 | 13,327,462 | 32 s |
| 2 | 4 | 2 | 1 | 0 | 9,533,950 | 19 s |

Retry:

| Epochs | Attempts | Other commits | States | Time |
|---|---|---|---|---|
| 3 | 3 | 1 | 49,048 | test |
| 4 | 3 | 2 | 4,154,906 | 3 s |
| 4 | 4 | 3 | stopped unfinished after 135 s on 3 threads | |

The tests also require a counterexample for each of 34 mutations (11 log, 14 lease, 9 retry) and a
witness for each of 17 reachability properties.

## Wrong guesses

- The retry model looked small enough for any bounds. One more attempt and one more commit took it
  from seconds to an unfinished run; deposed owners' receipt floors and finished attempts stay in
  the state although they no longer matter, which is the first thing to reduce.
- stateright's breadth-first search was expected to report a shortest counterexample. The reported
  paths often contain irrelevant steps, so read them for the last few actions.

## Not covered

- Liveness, such as whether a seal window overtakes a busy owner.
- The implementation: the models share no code with it.
- Layers, page contents, fill, and the deletion of layers. The manifest is a log prefix, replaced
  atomically by a longer one.
- An incarnation that drops an epoch voluntarily and later rereads its own seal. Raising the minimum
  epoch on every drop prevents a second activation; that is reasoning, not a checked result.
- A transport that delivers one attempt twice. A first attempt carries no txid, so an HTTP client
  that resends it on its own is outside the checked protocol.
- stateright identifies states by 64-bit hashes. At 48 million states, the chance that some pair
  collides is about 6 in 100,000.
