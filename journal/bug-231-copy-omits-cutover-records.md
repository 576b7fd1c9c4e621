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

## Rounds that still omitted a claim (narrowed)

- **Found by:** a model-run check of this fix.
- **Symptom:** after a recovery, `cutover --undo` succeeded while the tenant existed.
- **Cause:** an interrupted round had copied the tenant, but not yet the records. A round also skipped a record whose key
  was corrupt in the listing.
- **Fix:** a round merges the records before its tenants too. A listed record that does not exist fails the round.
- **Tests:** `tests/cases/migrate/interrupted_copy_omits_cutover_claim.py` and `corrupt_listing_omits_cutover_record.py`.
- **Cost:** twice the listing and the reads above.
- **Open:** a claim that is made during the interrupted round, before that reads the tenant.
  `tests/cases/migrate/copy_omits_claim_made_during_round.py` is an expected failure.

## An unreadable record stopped every tenant's copy (fixed)

- **Found by:** a model-run check of the merge before the tenants, which caused it.
- **Symptom:** with 403 or 503 for one record, rounds copied no commits.
- **Cause:** that merge ended the round on every error except corruption.
- **Fix:** only a `CopyError`, such as a second writer, ends the round there. The last merge reports a persistent error.
- **Test:** `tests/cases/migrate/unreadable_cutover_record_stops_copy.py`.
- **Cost:** a round whose first merge fails, and that then fails or is interrupted, can copy a tenant without its claim.
