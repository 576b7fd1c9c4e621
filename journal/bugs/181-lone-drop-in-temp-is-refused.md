# Bug 181: a lone `DROP TABLE IF EXISTS temp.x` was refused

- **Found by:** a model-run check of the changes to the clients' paths. It is a regression of the fix of bug 149.
- **Symptom:** the statement failed with `STREAM_STATE_DISCARDED` if its stream closed after it. So did `ANALYZE temp.x`.
- **Cause:** `creates_temporary_object` matched `temp.` in any schema statement.
- **Fix:** it matches only `CREATE`.
- **Tests:** `transaction::only_state_that_no_statement_uses_counts_as_discarded`.
- **Cost:** none.
