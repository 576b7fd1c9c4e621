# Bug 325: a pragma in a Knex script was lost

- **Status:** fixed.
- **Found by:** a model-run check of the drivers.
- **Symptom:** after `exec("PRAGMA foreign_keys = OFF; ...")`, a `DELETE` cascaded. `PRAGMA defer_foreign_keys` before a transaction was lost too.
- **Cause:** a script has a stream of its own, and the dialect recorded only pragmas that were sent alone.
- **Fix:** the script's pipeline reads back each setting that its text names, so SQLite decides what a pragma inside a transaction or after a failure has done. A script that leaves a transaction open, a temporary trigger, or a temporary object with the name of a permanent one, fails with `STREAM_STATE_DISCARDED`. Other temporary objects are allowed, because their later use is an error anyway.
- **Later variants:** the read failed after the script or its error had ended a transaction, so a `ROLLBACK` precedes it if the server refuses a query. If that transaction was the connection's, the dialect then refuses every statement until the application's own `ROLLBACK`. `foreign_keys` was dropped if the script ended the connection's transaction and began another, so every value that was read is kept.
- **A pending `defer_foreign_keys`** ended with the next script. It is now read back like a setting that the script names.
- **Tests:** `tests/cases/clients/knex_script_loses_pragma.py`, `tests/clients/javascript/knex-parity.ts`.
- **Cost:** no further round trip.
