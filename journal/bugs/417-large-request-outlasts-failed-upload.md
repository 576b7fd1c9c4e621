# Bug 417: in a store outage, a large request stopped its `replicated` tenant

- **Status:** fixed.
- **Found by:** a model-run check of the core.
- **Case:** `tests/cases/object_store/spilled_commit_outlasts_failed_upload.py`, also with `--unspilled` and `--late`.
- **Cause:** if a statement follows a spilled commit, its upload comes after the commit, and a failure is ignored. The entry can then never become durable without the store, and blocks later ones. So does an entry of several commits that exceeds 128 MiB.
- **Fix:** the first commit of a request that would need such an upload waits for a test write below `layers/`. After 30 s
  of failures its transaction is rolled back, as after a failed upload. The request's earlier commits stand.
- **An outage after the test write:** the request uploads such changes before it submits them, and only its own connection
  has read them. If that upload fails for 30 s, the volume drops them, the connection is closed, and the request gets
  `UNAVAILABLE` with nothing applied. Their txids are used again. So a snapshot that includes one expires, and no verifier
  runs on them, since a connection's caches are keyed by txid. An upload before each commit would also close that window,
  but would send a script's pages once for each of its commits.
- **Tests:** `spilled_transaction_before_a_query_does_not_commit_in_a_store_outage`, `failed_upload_withdraws_all_commits_of_its_request_and_no_other`.
- **Cost:** one store round trip for such a request of a `replicated` tenant. The tenant's writes wait for those 30 s, and the request's work is then lost. A request with over 128 MiB of changes in memory now holds the write lock during its upload.
