# Bug 394: threads that shared a `blocking::Client` deadlocked

- **Status:** fixed.
- **Found by:** a model-run check of the connectors.
- **Symptom:** `execute_many` hung if another thread filled its iterator from queries.
- **Cause:** the iterator ran on the thread that drove the only runtime.
- **Fix:** iterators and conversions of the caller run outside the runtime.
- **Test:** `tests/cases/clients/blocking_execute_many_deadlocks.py`.
