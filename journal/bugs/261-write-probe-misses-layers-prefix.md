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

## With small commits only (fixed)

- **Found by:** a model-run check of this fix.
- **Case:** `tests/cases/object_store/small_commits_keep_owner_without_layers.py`, also with `--replicated`.
- **Symptom:** if no commit exceeded 4 MiB, the owner kept the tenant. With the default `--page-memory`, each write took
  15 s after about 530 commits of 500 kB.
- **Cause:** compaction fails, so the tail reaches a quarter of `--page-memory`, and `wait_for_page_memory` runs to its
  timeout. No commit is stalled and no upload is pending, so nothing tested `layers/`.
- **Fix:** the owner also tests `layers/` while its writes wait for a compaction. That alone had been tried and reverted,
  because writes then failed with `UNAVAILABLE`. The reason was a second bug: the successor saw that its predecessor had
  the whole file, and passed the tenant back after 1.3 s, before its own compaction had ended. The tenant moved twice
  every 6.5 s for good. A server that has passed a tenant on now reports no local pages until its test writes and reads
  of that prefix succeed. This applies to a fault below `log/` too.
- **Test:** `tenant_does_not_return_to_an_owner_that_still_cannot_write`, and the case.
- **Cost:** a test write every 2 s while writes wait for a compaction.
- **Limit:** rebalancing can still move the tenant to that server, which passes it on again.
