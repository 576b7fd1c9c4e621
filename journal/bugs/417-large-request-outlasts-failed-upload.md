# Bug 417: in a store outage, a large request stopped its `replicated` tenant

- **Status:** fixed for an outage that has begun by the commit.
- **Found by:** a model-run check of the core.
- **Case:** `tests/cases/object_store/spilled_commit_outlasts_failed_upload.py`, also with `--unspilled`.
- **Cause:** if a statement follows a spilled commit, its upload comes after the commit, and a failure is ignored. The entry can then never become durable without the store, and blocks later ones. So does an entry of several commits that exceeds 128 MiB.
- **Fix:** the first commit of a request that would need such an upload waits for a test write below `layers/`. After 30 s
  of failures its transaction is rolled back, as after a failed upload. The request's earlier commits stand.
- **Limit:** an outage that begins between that test write and the end of the upload still stops the tenant until the
  store returns. The commit is then visible to its request, and too large for the members' logs. An upload before each
  commit would close that window, but would send a script's pages once for each of its commits. With over 1 GiB of
  `--page-memory`, one transaction can exceed 128 MiB without spilling. It waits for the test write only once the store
  counts as down, which takes 2 to 8 s.
- **Test:** `spilled_transaction_before_a_query_does_not_commit_in_a_store_outage`.
- **Cost:** one store round trip for such a request of a `replicated` tenant.
