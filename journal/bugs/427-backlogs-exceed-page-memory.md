# Bug 427: in a store outage, backlogs took four times `--page-memory`

- **Status:** fixed, with the limit below.
- **Found by:** a model-run check of the core.
- **Case:** `tests/cases/overload/outage_backlogs_exceed_page_memory.py`.
- **Cause:** no budget counted a member's entries, and each snapshot of the write-ahead log copied all of them.
- **Fix:** a batch is written through a buffer of 4 MiB. The log counts the bytes of its entries, in every role. While they
  exceed `--page-memory`, the server refuses the writes of its tenants that hold at least half of the mean.
- **Limit:** an owner counts only its own log. A server that is a peer of many busy tenants with different owners can hold
  more, up to 128 MiB for each. A peer cannot decline an entry, since its commit would then stop the tenant's reads too.
  To close that, pings would have to carry the count.
- **Tests:** `backlogs_of_all_groups_are_limited_to_the_page_memory`, `large_snapshot_is_written_through_a_bounded_buffer`.
- **Cost:** in an outage, writes can be refused before their tenant is 128 MiB behind. Each write takes the log's lock once more.
