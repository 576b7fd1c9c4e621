# Bug 179: a graceful restart lost the rows of a cursor that had committed

- **Found by:** a model-run check of the clients.
- **Cases:** `tests/cases/clients/handover_loses_cursor_result.py`.
- **Symptom:** a `DELETE ... RETURNING` cursor of 3 MB committed during a handover, and failed with `OUTCOME_UNKNOWN`.
- **Cause:** since the fix of bug 130, the request for the second chunk waited at `stream_gate` as a new transaction does,
  until the tenant had moved. `quiesce` did not wait for a spool either.
- **Fix:** `ReadSpool` passes the gate. A stream keeps its `TransactionStart` while it has a spool, so a handover gives the
  transfer to the client's server up to 5 s.
- **Tests:** `cursor_that_has_committed_is_read_to_its_end_before_the_handover` in `crates/pagefill-cluster/tests/handover.rs`.
- **Cost:** a handover waits for that transfer. One that takes longer still ends in `OUTCOME_UNKNOWN`.
