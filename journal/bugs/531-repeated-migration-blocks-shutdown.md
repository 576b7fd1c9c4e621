# Bug 531: a shutdown waits for the repetition of the migration that it has cancelled

- **Status:** open. No fix has been tried. It is what remains of bug 491.
- **Found by:** a model-run check of the fixes of restarts.
- **Symptom:** after its handovers, the server waits until `--shutdown-timeout`, and exits with 1. The migration continues on the new owner, and is applied once. It showed in two of four runs.
- **Cause:** by reading, a client knows nothing of a drain, so it can send the repetition to the stopping server, which forwards it and waits.
- **Possible fix:** after the HTTP drain, end forwarded requests that have a timed key with `OUTCOME_UNKNOWN`, which clients repeat elsewhere.
- **Test:** `tests/cases/replication/repeated_migration_blocks_shutdown.py`, an expected failure.
