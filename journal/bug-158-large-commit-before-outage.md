# Bug 158: a store outage just after a large commit's upload stops a `replicated` tenant

- **Found by:** a model-run check of the core.
- **Cases:** `tests/cases/groups/large_commit_before_outage_stops_tenant.py`, an expected failure.
- **Symptom:** with all three servers up, writes are refused, and reads of the committed table fail after 16 s.
- **Cause:** an entry whose layer is uploaded is no longer resident. If its log record then cannot be written,
  `count_persisted_entries` keeps it and every later entry from becoming durable.
- **Fix:** not attempted. Uploaded entries could become durable on three disks if both peers have message version 3.
