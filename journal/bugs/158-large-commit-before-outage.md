# Bug 158: a store outage just after a large commit's upload stops a `replicated` tenant

- **Found by:** a model-run check of the core.
- **Cases:** `tests/cases/object_store/large_commit_before_outage_stops_tenant.py`.
- **Symptom:** with all three servers up, writes are refused, and reads of the committed table fail after 16 s.
- **Cause:** an entry whose layer is uploaded is no longer resident. If its log record then cannot be written,
  `count_persisted_entries` keeps it and every later entry from becoming durable.
- **Fix:** an uploaded entry becomes durable on three disks like any other. A peer cannot apply it, so it passes reads to the owner. A peer of message version 2 would answer without the entry, so the old rule holds while the group has such a peer. A first version considered every peer that the server remembered, and so kept the bug after an upgrade. The write version was tried as that condition, but a new cluster raises it only after about 5 s.
- **Tests:** `outage_just_after_the_upload_of_a_large_commit_does_not_stop_the_tenant`, `uploaded_commit_needs_no_record_once_the_peer_of_version_2_is_replaced` and `uploaded_commit_needs_its_record_while_a_peer_may_have_version_2` in `crates/pagefill-cluster/tests/backpressure.rs`. The model check covers the new rule.
- **Cost:** the limit of 128 MiB on the backlog is not applied for 5 s after an upload. Otherwise a larger commit would refuse writes while its record is on its way.
