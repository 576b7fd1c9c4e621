# Bug 533: a cancelled `COMMIT` lost temporary objects without an error

- **Status:** fixed. No release has it.
- **Found by:** a model-run check of the drivers' fixes.
- **Symptom:** a cancelled commit was applied, but the transaction's temporary trigger was gone without `STATE_LOST`. Later insertions had no audit rows.
- **Cause:** since the fix of bug 408, a rollback keeps only the objects that a request may have committed. The client recorded that after the request had ended, and so not if its future was dropped.
- **Fix:** a guard records it when the request is dropped. The connection's state cannot hold it before the request, because a replay before the `COMMIT` would then report `STATE_LOST`.
- **Tests:** `cancelled_commit_reports_the_loss_of_its_temporary_table`, `tests/cases/clients/cancelled_commit_loses_temporary_trigger.py`.
