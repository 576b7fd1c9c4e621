# Bug 390: `pagefill.aio` aborted at exit, and its heartbeats waited for the GIL

- **Status:** fixed.
- **Found by:** a model-run check of applications.
- **Symptom:** 19 of 200 correct programs ended with SIGABRT. A transaction was lost while a C call kept the GIL for 2 s.
- **Cause:** the runtime's only thread took the GIL to wake the event loop.
- **Fix:** that thread writes to a socket pair, which the loop reads, and never takes the GIL. The first fix was an exit handler that waited for the thread, which missed the calls of later exit handlers.
- **Cost:** two descriptors for each open event loop.
- **Tests:** `tests/cases/clients/asyncio_driver_aborts_at_exit.py`, `tests/cases/clients/asyncio_heartbeats_wait_for_gil.py`, and `test_exit_after_an_async_call_of_an_exit_handler`.
