# Bug 275: over HTTP, a `ROLLBACK` on an expired stream keeps failing

- **Status:** fixed.
- **Found by:** a model-run check of [SQL suspects](../suspects-sql.md).
- **Case:** `tests/cases/clients/rollback_of_expired_stream_keeps_failing.py`.
- **Symptom:** each `ROLLBACK` gets `STREAM_EXPIRED`, unless its request also closes the stream. Nothing is lost.
- **Cause:** the server cannot tell whether the stream has also lost pragmas, so to continue it would repeat bug 19.
- **Fix:** the baton's autocommit flag became a `TransactionState`, whose third value says that the transaction is the stream's
  only state. A pipeline of one `ROLLBACK` on an expired stream succeeds. With that value it returns the baton of a new stream with the same
  counters. Otherwise it returns the expired baton, so later statements still fail. An owner of `0fdca77` never issues the third value.
- **Rejected:** a pipeline with statements after its `ROLLBACK` still fails whole, as the server would have to run part of it.
- **Test:** `rollback_continues_an_expired_stream_only_if_that_had_no_other_state`.
