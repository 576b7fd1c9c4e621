# Bug 510: the proxy replayed a statement that an operator had cancelled

- **Status:** fixed.
- **Found by:** a model's reading of the replay.
- **Case:** `tests/cases/clients/cancelled_schema_change_is_replayed.py`.
- **Symptom:** after `cancel` and a failover, the client's next statement made the migration run again, with the write lock.
  It could not commit, as its result differed.
- **Cause:** for clients other than the drivers, an aborted transaction stays open until `ROLLBACK`, so the proxy kept its
  transcript. The Python driver was not affected.
- **Fix:** a reply with `SQLITE_INTERRUPT` ends the transcript.
- **Cost:** a transaction that goes on after a statement timeout is not replayed either. Each reply in a transaction is searched once.
