# Bug 83: a read of over 1 MiB failed in a graceful restart

- **Found by:** model-run checks of the clients and of request histories.
- **Cases:** `tests/cases/clients/large_select_fails_in_rolling_restart.py`,
  `tests/cases/clients/large_cursor_read_fails_in_restart.py` (also `--dump`).
- **Symptom:** a plain SELECT or a dump failed with `STREAM_EXPIRED` when its tenant was handed over.
- **Cause:** the rest of a large result waits in a stream on the owner, for which a handover does not wait.
- **Fix:** nothing has reached the client by then, so `open_cursor` runs a cursor that has committed nothing
  up to three times, from its first baton. A baton with state is valid once, so that stream still expires.
  Making the handover wait would not have covered a crash.
- **Tests:** `sql::tests::cursor_that_loses_its_stream_runs_again_unless_it_had_state`.
- **Cost:** the read runs again.
