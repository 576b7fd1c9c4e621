# Bug 261: an owner whose PUTs failed only below `layers/` kept its tenant

- **Found by:** a model-run check of the fix of [bug 246](246-write-probe-misses-log-prefix.md).
- **Case:** `tests/cases/object_store/write_probe_misses_layers_prefix.py`.
- **Symptom:** after one commit of 20 MB, a `bucket` tenant took no write in 60 s, although other servers could write.
- **Cause:** a large commit uploads a layer first, and the test write went only to `log/`.
- **Fix:** a stalled owner with a pending upload also tests `layers/`. It passes the tenant on if, three times, that fails
  while its test of `log/` succeeds, and a peer passes both. The new message is `ProbeLayerWrite`. The case's first write
  now succeeds after 14 s at either level. With the same fault on all servers, the tenant kept its owner and epoch.
- **Rejected, by reading:** testing both prefixes in every probe. If `layers/` failed for all servers, no peer would
  qualify as a successor for any fault. Testing both on the owner alone would then move tenants for nothing.
- **Test:** `owner_that_cannot_write_below_the_layers_prefix_is_replaced`.
- **Cost:** a few test writes every 1.5 s while an upload is stalled. A server of `2c31e40` lacks the message, and so is
  no successor for this fault.

## Still open

- **Found by:** a model-run check of this fix.
- **Case:** `tests/cases/object_store/small_commits_keep_owner_without_layers.py`, an expected failure.
- **Symptom:** if no commit exceeds 4 MiB, the owner keeps the tenant. With the default `--page-memory`, each write took
  15 s after about 530 commits of 500 kB.
- **Cause, by reading:** compaction fails, so the tail reaches a quarter of `--page-memory`, and `wait_for_page_memory`
  runs to its timeout. At half, writes are refused. No commit is stalled and no upload is pending, so nothing tests `layers/`.
- **Tried and reverted:** a separate task in `watch_owners` that calls `find_successor_with_layer_access` while
  `is_tail_large`. In one test, the tenant kept its owner for 8 s with the fault on both servers, and moved once only the
  owner had it. But the next write failed with `UNAVAILABLE` after 15 s, and the case did not end within 55 s. Both ran
  in a debug build on an overloaded machine. The cause of these failures is unknown.
