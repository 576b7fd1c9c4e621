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
