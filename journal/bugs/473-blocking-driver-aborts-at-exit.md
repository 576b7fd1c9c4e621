# Bug 473: the blocking Python driver aborted at exit

- **Status:** fixed.
- **Found by:** a model-run check of the fixes of bugs 285 to 468.
- **Symptom:** SIGABRT in 20 of 20 runs, if a daemon thread is in `executemany` with a generator as the program exits. An adapter, a custom mapping or sequence, a finalizer and the creation of an exception did the same.
- **Cause:** that Python code runs below Rust frames. Before 3.14, Python ends a daemon thread there by `pthread_exit`, whose unwinding aborts in a Rust frame.
- **Fix:** every call into Python code goes through `interpreter.rs`, which blocks the thread when it unwinds, as PyO3 does where it takes the GIL. No garbage collection runs while a result is converted. An exit handler that waits for such calls was rejected, because a generator can block for ever.
- **What remains, by reading:** before Python 3.12, the allocation of an argument tuple can still start a collection. A finalizer that it runs would have to release the GIL at the moment of the exit.
- **Tests:** `tests/cases/clients/blocking_driver_aborts_at_exit.py`, and `clients/python/tests/test_exit.py`.
