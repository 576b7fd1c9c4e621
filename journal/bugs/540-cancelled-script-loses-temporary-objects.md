# Bug 540: a cancelled script outside a transaction loses its temporary objects silently

- **Status:** fixed.
- **Found by:** a model-run check of the fixes of the drivers.
- **Symptom:** a script creates a temporary trigger and commits a row, and is cancelled before its response. Later writes run without the trigger, and get no `STATE_LOST`. `0059abb1` has this too.
- **Cause:** the fix of bug 533 recorded possible objects only inside a transaction, and only for temporary objects. Pragmas were lost in the same way, and both also after `OUTCOME_UNKNOWN`.
- **Fix:** one guard covers every request of the client core, and so all drivers, the C library and the proxy. If a request that may commit is dropped or has an unknown outcome, the objects and settings that it creates count as lost. A request outside a transaction whose only writes create temporary objects counts as not applied.
- **Cost:** such a connection gets `STATE_LOST` even if the request never arrived.
- **Tests:** `cancelled_script_reports_the_loss_of_its_state_if_it_may_have_committed`, `tests/cases/clients/cancelled_script_loses_temporary_trigger.py`.
