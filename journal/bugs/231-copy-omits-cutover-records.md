# Bug 231: a recovered cluster had no record of cutovers

- **Found by:** a model-run check of disaster recovery.
- **Symptom:** after a recovery, an import created a tenant from a replica that ended in an undone cutover, while the
  source accepted writes.
- **Cause:** `copy` omitted `cutovers/`, which has the undos, and the claims by which an undo finds its tenant.
- **Fix:** each round ends by merging every record into the copy's, by compare-and-swap. A record there never loses a
  claim or its undo. As with commits, a disaster loses the changes since the start of the last complete round.
- **Tests:** `migration::recovered_cluster_has_the_claim_and_the_undo_of_a_cutover`.
- **Cost:** a listing in each round, and a read in each bucket for every record. Records are never deleted, so at 3,500
  reads a second, 40,000 of them would add at least 11 s. A corrupt record fails each round, after its tenants have been
  copied.

## Rounds that still omitted a claim (fixed)

- **Found by:** a model-run check of this fix.
- **Symptom:** after a recovery, `cutover --undo` succeeded while the tenant existed.
- **Cause:** an interrupted round had copied the tenant, but not yet the records. A round also skipped a record whose key
  was corrupt in the listing.
- **Fix:** a round merges the records before its tenants too. A listed record that does not exist fails the round.
- **Tests:** `tests/cases/migration/interrupted_copy_omits_cutover_claim.py` and `corrupt_listing_omits_cutover_record.py`.
- **Cost:** twice the listing and the reads above.

## An unreadable record stopped every tenant's copy (fixed)

- **Found by:** a model-run check of the merge before the tenants, which caused it.
- **Symptom:** with 403 or 503 for one record, rounds copied no commits.
- **Cause:** that merge ended the round on every error except corruption.
- **Fix:** only a `CopyError`, such as a second writer, ends the round there. The last merge reports a persistent error.
- **Test:** `tests/cases/migration/unreadable_cutover_record_stops_copy.py`.

## A claim that was made during the round, or was unreadable (fixed)

- **Found by:** a model-run check of the two fixes above.
- **Symptom:** after a recovery, `cutover --undo` succeeded while the tenant existed.
- **Cause:** nothing ordered a tenant's first manifest in the copy after its claim.
- **Fix:** a tenant that is new to the copy waits for a merge that starts after the tenant was read. Concurrent tenants
  share it, and it reads only the records whose listing has changed in this round. If a record cannot be written, only
  its tenants fail. An unreadable record could name any tenant, so the copy's record is marked as incomplete, and the
  tenants proceed. An undo or an import refuses a marked record, and the next merge that reads the original clears the mark.
- **Considered:** failing every new tenant while a record is unreadable. One corrupt record would stop them for good.
- **Tests:** `migration::claim_that_is_made_during_a_round_is_copied_before_its_tenant`,
  `migration::failed_merge_of_a_cutover_record_never_allows_the_undo_of_a_copied_tenant`, and
  `tests/cases/migration/copy_omits_claim_made_during_round.py`.
- **Cost:** a listing of the records for each batch of up to 256 new tenants, which for 40,000 records is 40 sequential
  requests. All new tenants fail while the listing fails, the mark cannot be written, or 128 records time out. The record
  has a new field; no release has the earlier encoding.

## A foreign object failed every round (fixed)

- **Found by:** a model-run check of the detection of corrupt listings.
- **Symptom:** with an object such as `cutovers/.keep`, each round reported a corrupt record.
- **Fix:** a key that is not a record's is ignored if a second listing has it too.
- **Test:** `migration::foreign_object_among_the_cutover_records_does_not_fail_a_copy`.
- **Cost:** that listing, while such an object exists.
