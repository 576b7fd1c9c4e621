# Bug 277: `copy` kept a record of a history that its source had lost

- **Found by:** a model-run check of related code, by reading. A storage test reproduced it.
- **Case:** `tests/cases/backup/copy_keeps_late_put_of_lost_record.py`, also with `--after`, from a model-run check of the fix.
- **Symptom:** a round read a record, the source lost it and filled its slot again, and the round's PUT arrived over 4 s
  after that. The round stopped before its manifest, and the next one succeeded. A restore of the copy to that txid then
  returned the lost commit's pages, without an error. So it did if the PUT arrived after the next round.
- **Cause:** since [bug 25](025-copy-overwritten-by-older-source.md), a record that an interrupted round has left counted as
  copied if it was newer than the source's. The time of a PUT does not tell when its bytes were read. The PUT was also unconditional.
- **Fix:** the record must also have the length and the checksum of the source's. Each record's PUT requires an empty slot,
  or the version that the slot had before the source was read.
- **Tests,** in `copy_faults` of `pagefill-storage`: `late_put_of_an_abandoned_commit_is_replaced_by_the_seal_in_its_slot`,
  `late_put_of_an_abandoned_commit_of_equal_length_is_replaced` and `late_put_never_replaces_a_record_of_a_later_round`,
  bounded by `records_of_an_interrupted_round_are_not_uploaded_again`.
- **Cost:** no request in an uninterrupted round. A record that an earlier attempt has left costs a 4-byte read in each bucket,
  128 records at a time. That is about 2,000 records per second at 60 ms, by calculation. A process keeps a hash for each match
  until the tenant succeeds, so its retries do not compare it again; a new process does. Replacing a record costs one more GET.
- **Limits:** two different records of equal length have the same CRC-32C with a probability of about 2^-31. The PUTs of a `copy`
  of `2c31e40` are unconditional. By reading, a late replacement still applies if the source has regained the replaced record meanwhile.

## Rejected by reading

- **Compare only the seals, or the last record.** Records are not chained and are copied in any order, so a slot says nothing about another.
- **Copy every such record again.** An interrupted round would keep no progress.
- **Compare ETags.** Equal bytes need not have equal ETags in two buckets.
- **Require a margin of minutes.** A paused process exceeds any margin.
