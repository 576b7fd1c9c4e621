# Bug 280: a large commit in a store outage stopped log compaction on a nearly full disk

- **Found by:** a model-run check of the promises.
- **Case:** `tests/cases/object_store/outage_commit_stops_compaction.py`.
- **Symptom:** with 4% of the owner's disk free, one commit of 25 MB in a store outage stopped the tail's compaction.
  Once the tail filled a quarter of `--page-memory`, every write took 15 s.
- **Cause:** such a commit has its pages in its log record, so the manifest cannot reuse it, and `split_tail` cannot
  divide one layer. Above 16 MiB its merge needed scratch space, and `plan_job` dropped the whole job in each round.
- **Fix:** one resident commit merges in memory up to 256 MiB, twice the limit of a commit in an outage.
- **Test:** `large_resident_commit_is_compacted_without_a_disk`.
- **Cost:** the commit's size in memory during its merge, outside `--page-memory`. The job takes one of the server's two
  `small_compactions` permits, which bounds that memory. It can therefore wait for other merges, as it did before.
