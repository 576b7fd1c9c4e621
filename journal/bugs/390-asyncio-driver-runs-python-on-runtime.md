# Bug 390: `pagefill.aio` aborts at exit, and its heartbeats wait for the GIL

- **Status:** the abort is fixed. The heartbeats still wait for the GIL.
- **Found by:** a model-run check of applications.
- **Case:** `tests/cases/clients/asyncio_driver_aborts_at_exit.py`, `tests/cases/clients/asyncio_heartbeats_wait_for_gil.py`.
- **Cause:** the runtime's only thread takes the GIL to wake the event loop.
- **Symptom:** 19 of 200 correct programs ended with SIGABRT. That also failed `aio_commit_splits_executemany.py` in one full run.
- **Fix:** an exit handler waits, without the GIL, until that thread has left its callback. A program that exits while a call is still running, or that makes calls from a later exit handler, can still meet the race. Waking the loop through a socket would end that, and the wait of the heartbeats.
