# Bug 539: the loss of a router leaves a schema change running

- **Status:** fixed.
- **Found by:** a model-run check of the fixes of the drivers.
- **Symptom:** a server that forwards a long schema change without a key, or a Knex migration, is killed. The owner runs it to its end and then rolls it back, and other writes fail meanwhile. `0059abb1` has this too.
- **Cause:** `check_caller` stopped a run only if its lease was cancelled, which a dead router never does.
- **Fix:** an uncommitted run also [stops](../lost-clients.md) once its lease has been invalid for 5 s, unless a repetition protects it.
- **Cost:** a router that is paused for about 7 s loses the uncommitted statements that it has forwarded, with their transactions. Nothing of them is applied.
- **Tests:** `run_without_a_router_stops_unless_it_has_committed_or_a_repetition_waits`, `tests/cases/replication/router_loss_orphans_schema_change.py`.

The limit of 5 s also ends a long query on a stream with state, which holds no write lock: after a router's pause of 8 to 10 s, a model-run check of the fix got `STREAM_EXPIRED`.
