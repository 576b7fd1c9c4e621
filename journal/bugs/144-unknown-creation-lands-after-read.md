# Bug 144: a creation with an unknown outcome was applied after a read had found no tenant

- **Found by:** a model-run check of the core.
- **Cases:** `tests/cases/administration/unknown_creation_lands_after_read.py` (also `--undelete`).
- **Symptom:** a creation returned `OUTCOME_UNKNOWN`, a read returned `TENANT_NOT_FOUND`, and the tenant appeared
  when the store applied the activation's PUT 30 s late.
- **Cause:** a server reported a pending manifest as no tenant, while a compare-and-swap of it was in flight.
- **Fix:** a SQL or status request that finds a pending manifest waits for it to change, and after 2 s raises its
  revision. That fences the PUT, and a running creator repeats it.
- **Tests:** `crates/pagefill-cluster/tests/late_activation.rs`.

## What that fix left

| Remainder | Fix | Test |
|---|---|---|
| Reads starved a creator whose compare-and-swap takes over 2 s | The pending manifest records the fence. The creator then announces its next attempt there, and each announcement doubles the readers' delay | `reads_do_not_starve_a_creator_whose_store_is_slow` |
| An import was fenced only while `tenants/` listed it. It registers before it activates, but a late DELETE can remove that key | An import announces its activation in the manifest, beside its last upload | `migration::read_fences_the_activation_of_a_follower_that_is_not_registered` |
| The list of tenants and `usage` showed an unfinished creation as a tenant | They settle the registered names that also have a sweep request, and omit the absent ones | `list_omits_and_settles_an_unfinished_creation` |

The first and the third test were seen to fail without the fix. Two tests and a case of bug 23 that stalled an import's
next manifest write now stall the one after its announcement, which is the activation.

- **Cost:** the first `TENANT_NOT_FOUND` for a pending name takes 2 s, 20 GETs and a PUT, or longer after repeated
  attempts. Later ones take no time. A fenced creator needs one more read and write. The list of tenants takes a second
  listing, and a GET for each tenant whose name also has a deleted one.
- **Limit:** creators of `2c31e40` announce nothing, so readers fence each only once.
  The commands that read the bucket fence nothing.
