# Bug 223: a drain during a store outage stopped a replicated tenant's writes

- **Found by:** a model-run check of the core.
- **Case:** `tests/cases/groups/drain_in_store_outage_stops_writes.py`, also with `--sigterm`.
- **Symptom:** with all three members up, writes had gaps of 15 s, and some failed with `OVERLOADED`. Nothing was lost.
- **Cause:** `quiesce` took the write lock and then waited 15 s for the bucket. A drain repeats that up to eight times.
- **Fix:** for a replicated group, `quiesce` first waits until the store takes a test write and has the commits so far.
  Handovers, deletions and restores all pass there. An outage that begins just after that check still stops writes once.
- **Test:** `drain_in_a_store_outage_does_not_delay_replicated_writes`.
- **Cost:** one test write, at most one more log record and one store round trip, during which writes go on.
