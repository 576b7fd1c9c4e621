# What trailer indexes and post-copy hydration teach

## The problem

A lost tenant must answer in 200 ms from a store whose every request takes 30 to 80 ms. That buys two or three serial round trips, opening and fencing included, for a database of up to 7.5 million pages. These notes come from a survey of the systems named, made before any code; the decisions are ours.

## Trailer indexes

| Observation | Decision |
|---|---|
| An LTX file ends in an index of varints that can only be parsed from its start. At 30 GB that is 78 MB, and Litestream's VFS loads every index of every file into a hash map before its first read | Entries have a fixed width and sit in checksummed 4 KiB blocks. The entry's position is the page's rank in a bitmap, so a lookup needs one block and no directory. The whole index goes to disk later, and never to memory |
| Finding the files takes LISTs, and then each file takes two more requests, all in series | The manifest and a boot pack have fixed keys and carry every trailer. One round trip opens any tenant |
| An LTX frame has no checksum of its own, so a ranged read cannot be verified | Each frame's checksum covers its page numbers and the layer's random identity |
| Pages are in page-number order. In an aged database a table's leaves are scattered over the file, so a scan is a request for each page | Layers are in B-tree order, as turbolite groups pages by tree. See `layout.md` |
| Two LTX versions share one magic number | Every structure has a version byte |
| Shrinking and regrowing brought back old pages in several systems | A commit that grows the file holds every new page, as zeros if SQLite wrote none. "Newest layer wins" is then the only rule, and the lock-byte page needs no special case |

## Post-copy hydration

| Observation | Decision |
|---|---|
| dm-clone keeps an explicit bitmap, and a whole-region write skips the copy. Systems that inferred presence from holes served zeros | An explicit bitmap, made durable after the pages, plus a checksum for each page |
| QEMU found that queue priority is not enough: an urgent page still waits behind bytes already sent | Misses have their own connections, and the fill is paced by observed delay. See `fill-scheduler.md` |
| Late fetches overwrote newer writes in turbolite | A fetched page is installed only if it is absent and its layer still holds the version at the file's txid, under the lock that checkpoints take |
| Restores failed when retention deleted their files; pinning for six hours blocks collection | The fill pins nothing. It follows the manifest and plans again on a 404 |
| Neon keeps a secondary warm from a heatmap | A standby holds indexes, interior pages and hot pages, as an optimization only |
| SlateDB's collector deleted fence objects, and a stalled writer then committed | An epoch's first seal is never deleted, and a free slot counts only with a recent manifest |
| celld takes about 11 s to fail over, mostly waiting out a 10 s lease | A read needs no lease at all, and the standby can end the owner's in 50 ms. See `leases-and-detection.md` |

## Recovery of a replicated log

These were read after the `replicated` level was built, to check its recovery: celld at v0.6.3 (`docs/guarantees.md`, `crates/logic/log_tier.rs` and the recovery in `crates/celld/node_log.rs`), and Neon's RFC 035 on changing a set of safekeepers. Neither was run.

| Question | celld | Neon | Ours |
|---|---|---|---|
| What acknowledges a write | Every follower of the node, one or two | A majority | All three members, or the bucket |
| What recovery needs | One follower that proves its range complete | A majority | One member with a complete log |
| Where the membership is | A record in the bucket, changed by compare-and-swap | A row in a database, changed by compare-and-swap | The seal, created if absent |
| How it changes | The leader first uploads everything, so new followers start empty | Two steps, through a configuration that needs both majorities, with a copy of the log between them | The seal carries the unshipped entries, so new members start empty |
| How a member is fenced | It stores a seal mark | It stores its term and generation | A promise in memory; a restarted process is no member |
| The unit of recovery | A node's whole log, which can take minutes | A timeline | A tenant |
| No complete log is left | Once every follower has given a final answer or been dead for 20 s or more, it records the loss in the bucket and goes on | Not covered | The tenant stays down until an operator accepts the loss |
| A dead leader's idle data | A running node recovers its log when its lease ends | The controller drives a change, so that no idle compute must be woken | The standby takes over; see below |

What the comparison showed:

- **Requiring every member removes the joint configuration.** Neon needs two steps because a majority of the old set and one of the new may not intersect. celld and we pay instead with a fallback to the bucket whenever one member is slow. We found no case in Neon's procedure that the seal lacks: its rule that a member refuses an older generation is our `enter_epoch`.
- **A failed read is no evidence of an empty log.** celld's comments record losses from counting a follower whose tail it had not read, and from taking an error for absence. Our `call_member` counts only a `Donation`, and a log that cannot be read donates nothing.
- **An empty disk may be temporary.** celld treats a follower that answers from a fresh disk as a final answer, and can then record a loss. We wait for the operator, but had the same flaw one level down: the empty start replaced the mark, so the real disk was rejected when it returned. The mark now keeps the positions of missing logs.
- **Something must recover a log that nobody asks for.** celld sweeps dead nodes, and Neon has its controller. We relied on the standby, or on unshipped entries, so an idle tenant that lost its owner and standby stayed unsealed, and backup commands failed for it. They now ask for a takeover through the bucket. A sweep would also end the tenant's dependence on those three disks sooner, and is not built.
- **celld cannot detect a missing last batch**, and says so. Our mark bounds that case to 2 s, for one PUT every 2 s from each busy server.
- celld answers for its followers' logs before it has finished starting, so that nodes which restart together do not wait for each other. Our start waits for no recovery, so that cycle cannot arise.
