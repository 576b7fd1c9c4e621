# Bug 325: a pragma in a Knex script was lost

- **Status:** fixed.
- **Found by:** a model-run check of the drivers.
- **Symptom:** after `exec("PRAGMA foreign_keys = OFF; ...")`, a `DELETE` cascaded. `PRAGMA defer_foreign_keys` before a transaction was lost too.
- **Cause:** a script has a stream of its own, and the dialect recorded only pragmas that were sent alone.
- **Fix:** the script's pipeline reads back each setting that its text names, so SQLite decides what a pragma inside a transaction or after a failure has done. A script that leaves a transaction open, a temporary trigger, or a temporary object with the name of a permanent one, fails with `STREAM_STATE_DISCARDED`. Other temporary objects are allowed, because their later use is an error anyway.
- **Later variants:** the read failed after an error had rolled back the script's transaction, so it is repeated after a `ROLLBACK`. `foreign_keys` was dropped if the script ended the connection's transaction and began another, so every value that was read is kept. If the script only ends that transaction, the read fails, and so does `exec()`.
- **Remaining differences:** if a script in the connection's transaction fails with an error that rolls that back, its pragmas are lost. A pending `defer_foreign_keys` ends with the next script.
- **Tests:** `tests/cases/clients/knex_script_loses_pragma.py`, `tests/clients/javascript/knex-parity.ts`.
- **Cost:** no further round trip.
