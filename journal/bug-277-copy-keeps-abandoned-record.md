# Bug 277: `copy` kept a record of a history that its source had lost

- **Found by:** a model-run check of related code, by reading. A storage test reproduced it; no case runs it on the programs.
- **Symptom:** a round read a record, the source lost it and filled its slot again, and the round's PUT arrived over 4 s
  after that. The round stopped before its manifest, and the next one succeeded. A restore of the copy to that txid then
  returned the lost commit's pages, without an error.
- **Cause:** since [bug 25](bug-25-copy-overwritten-by-older-source.md), a record that an interrupted round has left counts as
  copied if it is newer than the source's. The time of a PUT does not tell when its bytes were read.
- **Fix, in part:** the record must also have the length of the source's. That detects a commit whose slot a successor
  has sealed.
- **Test:** `copy_faults::late_put_of_an_abandoned_commit_is_replaced_by_the_seal_in_its_slot` in `pagefill-storage`.
- **Cost:** none; both listings have the lengths.

## Still open

A lost record of equal length stays, as when the source loses a seal and the commits after it.
`copy_faults::expected_failure_of_bug_277_copy_keeps_an_abandoned_commit_of_equal_length` shows the wrong restore, and
that the copy's latest state is right: it is merged from the source's records.

Three fixes were considered and not built:

- **Copy or compare every such record again.** That is exact, but an interrupted or retried round would keep no progress,
  so a tenant with a long log might never be copied.
- **Compare ETags.** Equal bytes need not have equal ETags in two buckets.
- **Require a margin of minutes.** A paused process exceeds any margin, and a failing tenant would have its recent records
  copied again in every round.

An exact fix that keeps progress stores the source's version with each copied record.
