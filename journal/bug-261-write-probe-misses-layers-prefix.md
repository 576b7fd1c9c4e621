# Bug 261: an owner whose PUTs failed only below `layers/` kept its tenant

- **Found by:** a model-run check of the fix of [bug 246](bug-246-write-probe-misses-log-prefix.md).
- **Case:** `tests/cases/groups/write_probe_misses_layers_prefix.py`.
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
