# Bug 251: a slow reader never reached the end of a busy tenant's log

- **Found by:** a model-run check of the core.
- **Case:** `tests/cases/replication/catch_up_never_ends.py`, also with `--sql-read`.
- **Symptom:** with store reads that took 1.3 s more and 12 writes a second, `restore` was still running after 90 s. With
  2.5 s and 24 writers, so was a SQL read on the owner. Nothing was lost.
- **Cause:** `Log::catch_up` needs only the commits that were durable when it began, but ended only at a free slot that no
  later record contradicted. The owner filled slots faster than they were read.
- **Fix:** it also ends once the head is 128 slots past both its start and the last record of the call's complete listing,
  which has every record that was durable at the start. Either the manifest shows that nothing at the head was collected, or
  the head adopts one that was requested after the listing, whose floor is past whatever the listing missed.
  No proof from before the call may be past the head. A reader stops at a lost record while later ones
  are listed, so it cannot end this way there.
- **Test:** `log::slow_reader_catches_up_while_the_owner_keeps_committing` in `pagefill-storage`.
  `log::reader_of_a_long_tail_detects_a_lost_record` checks that the new end hides no gap.
- **Two gaps of the first fix,** found by a model-run check of the fixes. It refused to end if the new manifest's floor was
  past the head, which it always was with requests of 5 s (`replication/catch_up_trails_compaction.py`,
  `log::slow_reader_catches_up_while_each_manifest_has_a_floor_past_its_head`).
  And the probe before a seal could end early, before a record
  that was written and lost during that probe. It now repeats until it finds a free slot, so a slow server's seal waits for a
  busy owner, as it did before (`log::probe_before_a_seal_detects_a_record_that_was_lost_after_the_listing`).
  Without that repetition, the seal takes the lost slot in `standby_does_not_seal_the_slot_of_a_record_that_was_lost_after_its_listing`.
- **Cost:** this end relies on the listing. It would miss a commit if a listing omitted more than the last 128 records.
  The listing's later pages can be read earlier, and there is no further request for them.
