# Bug 540: a cancelled script outside a transaction loses its temporary objects silently

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of the fixes of the drivers.
- **Symptom:** a script creates a temporary trigger and commits a row, and is cancelled before its response. Later writes run without the trigger, and get no `STATE_LOST`. `0059abb1` has this too.
- **Cause:** by reading, the fix of bug 533 records possible objects only inside a transaction.
- **Possible fix:** record them before `send_outside_transaction` too, and clear that after a reply.
- **Test:** `tests/cases/clients/cancelled_script_loses_temporary_trigger.py`, an expected failure.
