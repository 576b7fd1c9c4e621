# Bug 473: the blocking Python driver aborts at exit

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of the fixes of bugs 285 to 468.
- **Case:** `tests/cases/clients/blocking_driver_aborts_at_exit.py`.
- **Symptom:** SIGABRT in 20 of 20 runs, if a daemon thread is in `executemany` with a generator as the program exits.
- **Cause, by reading:** the generator runs below Rust frames, and Python ends the thread there by unwinding.
