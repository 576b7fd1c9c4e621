# Bug 146: Python's implicit BEGIN committed half a transaction

- **Status:** closed, because the driver is [refused](../refused-drivers.md). The workarounds and cases below that served only that driver are deleted.
- **Found by:** a model-run check of the clients.
- **Cases:** `tests/cases/clients/implicit_begin_commits_half_of_savepoint.py`.
- **Symptom:** after a script that left a SAVEPOINT open, a write and `commit()` stored only that write, with no error.
- **Cause:** `Connection.executescript` discards the script's error, and the driver's own BEGIN ended the refusal of writes from bug 125.
- **Fix:** that BEGIN fails with `TRANSACTION_ABORTED`. It still ends the refusal, because Python's `rollback()` sends nothing here.
  A program that writes nothing after the script still sees no error: its `commit()` sends no request.
- **Tests:** `close::writes_after_a_script_that_leaves_a_savepoint_open_fail_until_rollback_or_begin`, which used to expect the first BEGIN to succeed.
- **Cost:** a program that did see the script's error, and sends BEGIN without ROLLBACK, gets one more error.
