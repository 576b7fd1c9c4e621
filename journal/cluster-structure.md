# The structure of `pagefill-cluster`

## Problem

At `0fdca77` every function of the crate was a method of `Node`, or took one. Any file could reach any state, so no signature showed what a change could affect, and two people could not work in the crate at once. Peer version 2 added branches in ten files, and made error texts part of the protocol.

The counts below leave out tests. A cycle is a strongly connected component of the `use crate::` graph, with the crate root's re-exports resolved. Without that, the largest cycle at `0fdca77` has 31 files.

| | `0fdca77` | Now |
|---|---|---|
| Methods of `Node`, and their files | 271 in 40 | 22 in 3 |
| Methods of `Owner` | 62 | 36 |
| The type with the most methods | `Node` | `Peers`, 50 |
| Top-level modules | 61 | 22 |
| Top-level modules in a cycle | 41 | 0 |
| Files in the largest cycle | 39 | 9, all in `replication` |
| Integration test binaries | 31 | 5 |

## Subsystems

Each is a struct that holds its own state and an `Arc` of each subsystem that it uses. `node/composition.rs` creates them in order, so a cycle of ownership does not compile. `tests/cluster/module_order.rs` refuses a cycle of imports.

The dependencies were derived, not designed first: each method went to the state that it uses, and the calls that remained gave the order. Five calls point upward, and each became a trait.

**Per-tenant state** was the hard part. `Owner` held streams, the writer queue and the fill's state, so it imported the layers that use it.

| Option | Result |
|---|---|
| Move those types into `replication` | No cycle, but streams and jobs would be filed under replication |
| A field for each layer, with restricted visibility | Private state, and the cycle stays |
| A map by tenant in each layer | One more server-wide lock on each request, and a second life cycle to keep in step |
| A value of each type in `Extensions` | Chosen. It lives as long as its `Owner` or `Replica`. A lookup compares a few type ids, without a lock |

`Replica`, `Owner` and `GroupDriver` still form one cycle, since the driver's actions change the volume under its lock. Their fields are open to the higher layers. Separating them means moving policy into the state machine.

What was not obvious:

- Background tasks used to keep `Node` alive. They now hold only their subsystem, so one task holds `Node` until it stops.
- The lock of the data directory is in `Replication`, not `Process`. A ping holds `Process` for up to 3 s after a stop, which would refuse a restart in the same process.
- The first guess put `registration` below `replication`. The check of the cluster name answers notices while it waits, so it is above.
- Four test files need a process of their own: they replace the allocator, add a SQL function, stall `TMPDIR` or set the temporary space to 0. The last was found only when it failed four other tests.
- The log targets `pagefill_cluster::request_log` and `pagefill_cluster::shipping` are documented, so they did not move with their code.

## Peer version 4

| Option | Result |
|---|---|
| Append positional fields, as version 3 does | Two additions made in parallel take the same position, and none can be removed |
| A self-describing body, such as CBOR | Optional fields at any depth, but version 3 would need a frozen copy of every type. Its CPU cost was not measured |
| The same body, then tagged fields | Chosen. Each field costs two bytes, and both versions share all types |

A new field inside an existing type, such as `Load`, therefore still needs a version, unless it can travel as a field of the envelope.

The deadline is sent as a remaining time, and counts from the message's arrival, as in gRPC. A request lease must end early when in doubt, and so uses the receiver's clock. A deadline only saves work, and must not end before its caller's. A request does not begin after its deadline. So far the reads of a working set and the probes of a prefix set one. SQL requests do not, because the router has no bound on an attempt that a live owner is running.

**Write version 2.** With version 2 gone, a bucket of that write version was "too new" for every server. That includes a bucket on which `0fdca77` has just started, since it writes 2 and raises it seconds later. A starting server now raises the version by the usual proposal, if every registered server supports its minimum. It first deletes the records of older servers that do not answer a notice in 4 s. One that was only frozen finds its record gone, registers again and is refused. Until then it is like any partitioned server.

## `pagefill-runtime`

| Type | Replaces | Not replaced |
|---|---|---|
| `RetryPolicy` | Four loops with a constant delay, and the exponential backoffs of the follower and the store | Loops that poll a condition or have a deadline, and the router's rounds |
| `SingleFlight` | `SharedWaits`, with four users | `OpenAdmission`, whose permit outlives the call |
| `NextFlight` | The log's probes and the listing of members, which may share only a later call | The verification of a sender |
| `ByteBudget` | The server's buffers and the temporary space | SQLite's heap, whose allocator cannot take a lock; page memory, which evicts; semaphores that wait |

`backon` was not used: the delays are one expression, and its jitter would have changed their distribution.
