# Bug 531: a shutdown waits for the repetition of the migration that it has cancelled

- **Status:** fixed. It is what remained of bug 491.
- **Found by:** a model-run check of the fixes of restarts.
- **Symptom:** after its handovers, the server waits until `--shutdown-timeout`, and exits with 1. The migration continues on the new owner, and is applied once. It showed in two of four runs.
- **Cause:** a client knows nothing of a drain, so it can send the repetition to the stopping server, which forwarded it and waited.
- **Fix:** after the handovers and 7/8 of `--shutdown-timeout`, a forwarded request with a key that has lasted 1 s ends with `OUTCOME_UNKNOWN`, and its client repeats it elsewhere. The HTTP drain waits for such a request too, as a possible `BEGIN`, so the timer also runs during it. An earlier end would restart requests that can still finish.
- **Open transactions:** a request on a stream with state, or with a key without a deadline, keeps its lease until that expires, as after a crash. The first fix covered only the latter, which a model-run check of it showed with `router_exit_rolls_back_transaction.py`. A cancellation would roll back the transaction, whose running statement the repetition can take over.
- **Limit:** a request without a key that outlasts `--shutdown-timeout` still causes status 1.
- **Tests:** `exit_of_a_router_ends_its_timed_write_and_a_repetition_applies_it_once`, `exit_of_a_router_withdraws_a_waiting_write_whose_key_has_no_deadline`, and in `tests/cases/replication/` `repeated_migration_blocks_shutdown.py` and `forwarded_migration_blocks_shutdown.py`.
