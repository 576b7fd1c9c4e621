# Bug 205: a standby that could not write kept the tenant on an owner that could not either

- **Found by:** a model-run check of recent fixes.
- **Case:** `tests/cases/local_disk/unwritable_standby_blocks_handover.py`. Writes now resume after 11.0 s.
- **Symptom:** the PUTs of the owner and the standby stalled or got 403. At either level no write committed for over 40 s,
  although the witness and a fourth server were healthy. Nothing was lost.
- **Cause:** `find_successor` returned the first peer that accepts tenants, which needs only reads. Its test write failed,
  and each retry selected it again. `wait_until_writable` had the same mistake, so a dead `replicated` owner was not
  replaced while its two peers could not write.
- **Fix:** both use `find_writable_successor`, which goes on to the next candidate. The candidates are the peers, the two
  servers that placement prefers, and one random member. Placement often prefers the current peers, so only the random
  member lets retries reach every server. A move still needs three successful test writes of one successor.
- **Tests:** `owner_without_store_writes_skips_the_successors_that_have_none_either` and
  `dead_replicated_owner_is_replaced_although_its_peers_have_no_store_writes`.
- **Cost:** up to 0.5 s for each skipped candidate. While nobody can write, a round for a stalled tenant sends up to five
  test writes in sequence, where it sent one. A peer that finds the store overloaded still sends none.
