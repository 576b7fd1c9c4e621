# Bug 144: a creation with an unknown outcome was applied after a read had found no tenant

- **Found by:** a model-run check of the core.
- **Cases:** `tests/cases/history/unknown_creation_lands_after_read.py` (also `--undelete`).
- **Symptom:** a creation returned `OUTCOME_UNKNOWN`, a read returned `TENANT_NOT_FOUND`, and the tenant appeared
  when the store applied the activation's PUT 30 s late.
- **Cause:** a server reported a pending manifest as no tenant, while a compare-and-swap of it was in flight.
- **Fix:** a SQL or status request that finds a pending manifest waits for it to change, and after 2 s raises its
  revision. That fences the PUT, and a running creator repeats it. An import that has a checkpoint is left alone
  until it registers the tenant, which it does just before it activates it.
- **Tests:** `crates/pagefill-cluster/tests/late_activation.rs`.
- **Cost:** while a name is pending, its `TENANT_NOT_FOUND` takes 2 s, 20 GETs and a PUT, and up to twice as long
  behind another request. A creator whose store round trip exceeds 2 s can be delayed for as long as a server with
  a faster one receives such requests. The list of tenants and the commands that read the bucket fence nothing.
