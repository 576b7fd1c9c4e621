# A write with an unknown outcome committed after a read showed it absent

**Found by** a model-run check of client histories.

**Cases:** `tests/cases/history/unknown_write_appears_after_read.py`, `tests/cases/history/unknown_write_lands_after_read_and_repeat.py`, `tests/cases/history/standby_read_does_not_settle_write.py`, `tests/cases/history/deposed_owner_read_does_not_settle_write.py`.

**Symptom.** A client read before it repeated a write, as the manual says, and the write was applied twice.

**Cause.** There were two. A forwarded write was valid for its whole epoch, so it ran whenever the network delivered it. And a follower took a free slot as the end of the log, while a dead owner's PUT was still on its way to that slot.

**Fix.**

- A write has a [lease](bug-09-late-operator-requests.md), which the owner checks as a transaction begins and before the request's first commit. The router waits it out before it reports `OUTCOME_UNKNOWN`. The lease also ends when the router's connection closes, so a killed router's queued writes do not commit.
- A pipeline that has committed runs to its end, so that it is applied as a whole. Once its lease has ended, the owner's other requests wait for it.
- A free slot proves nothing to a follower while the log names an owner. The read goes to the owner or to a successor, whose seal takes the slot or follows the record.
- A second check found two more paths. A peer confirmed a read while the owner had a commit that it had not announced, behind a long pipeline or a large upload. The owner now sends its peers a notice of a commit that is not durable after 100 ms, and they refuse reads until it is announced.
- And an owner without votes took a free slot as proof, while a successor's seal was on its way there with a write. Such a seal needs both peers' promises, so the owner now also needs one peer's answer, or else seals first. My first version waited for that without limit, and the model check found the read that never ended; it is now passed on after 3 s.

The first case stalled the successor's seal until a read had returned, which now never happens. Its stall now ends after 1.5 s, and it still fails on `2c31e40`.

**What no read can settle.** A request in a socket, from a client or from a router that is still alive, is known to no server. A read that settled it would have to refuse every request sent before it, and only the client knows that order. The manual gives the safe way to repeat such a write: a unique key.

**What remains.** A peer's read can still miss an unannounced commit if the owner stalls or is cut off from both peers within about 100 ms of that commit, the request is lost too, and the owner then recovers before it is replaced. Closing that means that no peer answers a read before the takeover.

**Tests:** `standby_does_not_show_a_commit_absent_that_its_owner_is_still_uploading`, `deposed_owner_does_not_show_a_write_absent_that_is_in_its_successors_seal`, `late_write_is_not_applied`, `queued_write_commits_only_while_its_router_waits` and `read_settles_the_write_of_a_lost_owner_whose_record_is_on_its_way` in `crates/pagefill-cluster/tests/late_requests.rs`.

**Cost.** In a group of fewer than three, or after the loss of two members, the first read waits for the takeover: its timeout and one PUT. It fails while the store takes no writes. An owner that has lost both peers answers reads only after its new group's seal, in 1 to 2 s. A router that stalls for 2 s expires the transaction of a statement that it has in flight. An abandoned pipeline of several transactions holds back the tenant's reads until it ends.

**Still open: a partitioned owner.** The notice of a commit cannot cross a partition, so the peers go on confirming reads while the write lands. `tests/cases/history/partitioned_owner_write_lands_after_read.py` is the expected failure. One attempt made a peer acknowledge that it stops confirming reads before the owner runs a write. That case then passed at both levels, but seed 3 of the simulation's `server-loss` profile exceeded its 2.7 s. That was not diagnosed, and the change is not merged.
