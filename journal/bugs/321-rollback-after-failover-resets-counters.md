# Bug 321: a rollback after a failover reset the counters

- **Status:** fixed.
- **Found by:** a model-run check of the drivers.
- **Symptom:** `last_insert_rowid()`, `changes()` and `total_changes()` were 1, 1 and 1, and are 3, 2 and 3 on a file.
- **Cause:** a `ROLLBACK` that found its stream expired discarded the restart baton, so the connection continued with the baton from before the transaction. So did the `close` of a lost transaction.
- **Fix:** both continue with the counters of the transaction's last response. If no server answers the `close`, it is repeated before each request until one of those succeeds.
- **Test:** `tests/cases/clients/rollback_after_failover_resets_counters.py`.
- **Cost:** after the `close` of a lost transaction whose stream was intact, the next request takes one more round trip.
