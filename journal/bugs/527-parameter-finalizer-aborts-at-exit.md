# Bug 527: a parameter's finalizer aborted Python at exit

- **Status:** fixed.
- **Found by:** a model-run check of the drivers' fixes.
- **Symptom:** SIGABRT if a daemon thread was in the `__del__` of an adapter's result, or of an item of a custom mapping or sequence, as the program exited.
- **Cause:** that of bug 473. These references were dropped without `release_object`.
- **Fix:** `convert_parameter` takes ownership of its object, and releases it and the adapter's result with `release_object`.
- **Tests:** `tests/cases/clients/parameter_finalizer_aborts_at_exit.py`, and `create_finalized_text` in `clients/python/tests/test_exit.py`.
