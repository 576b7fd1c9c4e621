# Bug 261: an owner whose PUTs fail only below `layers/` keeps its tenant (open)

- **Found by:** a model-run check of the fix of [bug 246](bug-246-write-probe-misses-log-prefix.md).
- **Case:** `tests/cases/groups/write_probe_misses_layers_prefix.py`, an expected failure.
- **Symptom:** after one commit of 20 MB, a `bucket` tenant took no write in 60 s, although other servers could write.
- **Cause, by reading:** a large commit uploads a layer first, and the test write goes only to `log/`.
- **Rejected, by reading:** testing both prefixes in every probe. If `layers/` failed for all servers, no peer would
  qualify as a successor for any fault. Testing both on the owner alone would then move tenants for nothing. A safe fix
  names the prefix in a new peer message. I have not built that.
