# A write with an unknown outcome committed after a read showed it absent

**Found by** a model-run check of client histories.

**Cases:** `tests/cases/replication/unknown_write_appears_after_read.py`, `tests/cases/replication/unknown_write_lands_after_read_and_repeat.py`, `tests/cases/replication/standby_read_does_not_settle_write.py`, `tests/cases/replication/deposed_owner_read_does_not_settle_write.py`.

**Symptom.** A client read before it repeated a write, as the manual says, and the write was applied twice.

**Cause.** There were two. A forwarded write was valid for its whole epoch, so it ran whenever the network delivered it. And a follower took a free slot as the end of the log, while a dead owner's PUT was still on its way to that slot.

**Fix.**

- A write has a [lease](009-late-operator-requests.md), which the owner checks as a transaction begins and before the request's first commit. The router waits it out before it reports `OUTCOME_UNKNOWN`. The lease also ends when the router's connection closes, so a killed router's queued writes do not commit.
- A pipeline that has committed runs to its end, so that it is applied as a whole. Once its lease has ended, the owner's other requests wait for it.
- A free slot proves nothing to a follower while the log names an owner. The read goes to the owner or to a successor, whose seal takes the slot or follows the record.
- A second check found two more paths. A peer confirmed a read while the owner had a commit that it had not announced, behind a long pipeline or a large upload. The owner now sends its peers a notice of a commit that is not durable after 100 ms, and they refuse reads until it is announced.
- And an owner without votes took a free slot as proof, while a successor's seal was on its way there with a write. Such a seal needs both peers' promises, so the owner now also needs one peer's answer, or else seals first. My first version waited for that without limit, and the model check found the read that never ended; it is now passed on after 3 s.

The first case stalled the successor's seal until a read had returned, which now never happens. Its stall now ends after 1.5 s, and it still fails on `2c31e40`.

**What no read can settle.** A request in a socket, from a client or from a router that is still alive, is known to no server. A read that settled it would have to refuse every request sent before it, and only the client knows that order. The manual gives the safe way to repeat such a write: a unique key.

**Tests:** `standby_does_not_show_a_commit_absent_that_its_owner_is_still_uploading`, `deposed_owner_does_not_show_a_write_absent_that_is_in_its_successors_seal`, `late_write_is_not_applied`, `queued_write_commits_only_while_its_router_waits` and `read_settles_the_write_of_a_lost_owner_whose_record_is_on_its_way` in `crates/pagefill-cluster/tests/late_requests.rs`.

**Cost.** In a group of fewer than three, or after the loss of two members, the first read waits for the takeover: its timeout and one PUT. It fails while the store takes no writes. An owner that has lost both peers answers reads only after its new group's seal, in 1 to 2 s. A router that stalls for 2 s expires the transaction of a statement that it has in flight. An abandoned pipeline of several transactions holds back the tenant's reads until it ends.

## A partitioned owner

**Case:** `tests/cases/replication/partitioned_owner_write_lands_after_read.py`.

**Cause.** A notice that follows the commit cannot cross a partition. The peers went on confirming reads, and the commit became durable later in one of three ways: the partition ended, the owner's own seal carried it into a new group, or a successor took it from the dead owner's write-ahead log.

**Fix.** The notice now precedes the write. A peer neither sends nor answers a query for the end of the log unless the owner's newest notice of that epoch allows it. Before the owner runs a request that may commit, one peer acknowledges a notice that forbids it, or the group is fenced. After 10 ms without a writer the owner allows reads again, for peers that have its last commit. A deletion or restore does the same ([bug 162](162-abandoned-deletion.md)). A peer of version 2 counts as having acknowledged, and the peers of a version 2 owner confirm no reads.

**What I tried first.** The first version tested the notice as a read arrived. That refused reads of a tenant without an owner, which need no seal, and did not stop a successor that is active before its seal. It also compared the notice with the last epoch that the peer had heard of, not with the query's. Its failure in `server-loss` seed 3 was [bug 143](143-successor-names-two-lost-peers.md), which failed 1% of the seeds with or without it.

I rejected a design without a cost for writes, in which a peer that has confirmed a read refuses older commits. The owner would have to discard commits that it has executed, and a restarted owner's log would still supply them.

**Tests:** `standby_does_not_show_a_write_absent_that_its_partitioned_owner_applies` and `standby_does_not_show_a_write_absent_that_only_its_owners_log_holds` fail without the fix. `read_needs_no_seal_if_the_owner_was_idle_or_there_is_none` covers the reads that must stay fast. The case's `--unknown` variant now gets `UNAVAILABLE`, since the write never runs, and then requires that the row is absent. `upgrade/rolling_upgrade_under_load.py` passes with `2c31e40`.

**Cost.** A write that follows 10 ms without one takes one more LAN round trip, and four more calls. So does any other request with a read-write token that is not read-only, such as `BEGIN`, which after a takeover also waits for the fence. If an owner fails while it is writing, reads wait for the takeover, and fail while the store takes no writes. That is every failure of a tenant with over about 100 writes a second. docs/performance.md has the latency of a commit with all fixes together.

## A dead router whose connection is still open

**Found by** a model-run check of the core promises.

**Case:** `tests/cases/replication/killed_router_write_commits_after_read.py`.

**Symptom.** A killed router's queued writes committed after a read had shown them absent: in 1 to 3 of 12 rounds if the owner paused for 30 ms, and in all 12 if the router's TCP resets were lost. Deletions and restores did the same.

**Cause.** A lease ended early only once the owner had processed the closing of its connection. Nothing ordered that before a read on another connection.

**Fix** (`request_lease/confirmation.rs`).

- A forwarded request that may commit suspends the peers' reads, registers with the owner, and then needs proof that its router is still alive. So a write that was in transit or in a socket during the read never runs.
- Every request on the owner waits until each write that was registered before it has finished, has lost its lease, or has a new proof. A lease that it finds ended is revoked for that run, since a renewal may be in transit. A live router retries.
- A proof is the response to a later ping, which follows the request's path through any relay. Concurrent requests share pings. A renewal whose deadline is over 2 s after the start of the check also counts, so writes go on if the owner cannot connect to the router.

In my first version every unconfirmed write waited 2 s more for a renewal. A dead router's writes then kept their admission permits, and the case's next round got `OVERLOADED`. Now only a request in a stream waits.

I rejected a check by reads alone, which misses a write that the owner has not yet taken from its socket. Closing with FIN instead of RST would repair only the lost packet, and only after a retransmission.

**A router that is its own relay.** A standby that cannot reach the owner relays through itself. It took those attempts for local calls, and reported `OUTCOME_UNKNOWN` 245 ms after it had granted a lease of 2 s. It now waits for 2 s. This was found by reading; no late commit was observed.

**Tests,** in `late_requests.rs`: the five `read_settles_a_dead_routers_*` and `standby_that_relays_its_own_write_waits_for_the_lease_to_expire` fail without their fixes. `read_does_not_wait_for_a_live_routers_queued_write` and `renewal_admits_a_write_whose_router_accepts_no_calls_from_the_owner` bound the waits.

**Cost,** not benchmarked.

- One more LAN round trip for each forwarded request that may commit, including each statement of a write transaction. Any other request that meets one waits for its end or for one or two round trips to its router.
- If a router falls silent while one of its writes is registered, the tenant's requests wait for up to 2 s.
- If the owner cannot connect to the router, each of those waits lasts until a renewal, about 0.5 s.

A router of `2c31e40` grants no leases, and is not checked.
