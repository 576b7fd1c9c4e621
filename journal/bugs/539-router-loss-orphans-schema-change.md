# Bug 539: the loss of a router leaves a schema change running

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of the fixes of the drivers.
- **Symptom:** a server that forwards a long schema change without a key, or a Knex migration, is killed. The owner runs it to its end and then rolls it back, and other writes fail meanwhile. `0059abb1` has this too.
- **Cause:** by reading, `check_caller` stops a run only if its lease is cancelled, which a dead router never does.
- **Possible fix:** also stop an uncommitted run whose lease has been invalid for 5 s, unless a repetition or a renewed key awaits it.
- **Test:** `tests/cases/replication/router_loss_orphans_schema_change.py`, an expected failure.
