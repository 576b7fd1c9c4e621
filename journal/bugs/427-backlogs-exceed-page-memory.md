# Bug 427: in a store outage, backlogs took four times `--page-memory`

- **Status:** fixed.
- **Found by:** a model-run check of the core.
- **Case:** `tests/cases/overload/outage_backlogs_exceed_page_memory.py`.
- **Cause:** no budget counted a member's entries, and each snapshot of the write-ahead log copied all of them.
- **Fix:** a batch is written through a buffer of 4 MiB. The log counts the bytes of its entries, in every role. While they
  exceed `--page-memory`, the server refuses the writes of its tenants that hold at least half of the mean.
- **Peers:** an owner at first counted only its own log, so a peer of many busy tenants could hold 128 MiB for each. A peer
  cannot decline an entry, since that commit would stop the tenant's reads too. So a ping reply now carries that half of the
  mean, in a tagged field, and while the store is down an owner pings its peers at most every 20 ms as it admits writes.
  A peer can exceed its budget by the writes that are already admitted. Owners of `0059abb1` ignore the field.
- **Tests:** `backlog_is_limited_to_the_page_memory_of_a_peer`, `backlogs_of_all_groups_are_limited_to_the_page_memory`, `large_snapshot_is_written_through_a_bounded_buffer`.
- **Cost:** in an outage, writes can be refused before their tenant is 128 MiB behind. Each write asks whether the store is down.
