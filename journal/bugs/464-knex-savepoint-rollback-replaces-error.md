# Bug 464: Knex's `ROLLBACK TO` failed in a lost transaction

- **Status:** fixed.
- **Found by:** a model-run check of writes.
- **Symptom:** a nested transaction rejected with the error of its `ROLLBACK TO` instead of the program's. Nothing committed.
- **Cause:** the dialect failed every statement of a lost transaction except a full `ROLLBACK`.
- **Fix:** `ROLLBACK TO` succeeds without effect there, as on a server. The transaction stays lost.
- **Test:** "ROLLBACK TO in a lost transaction keeps the program's error" in `tests/clients/javascript/knex-faults.ts`.
