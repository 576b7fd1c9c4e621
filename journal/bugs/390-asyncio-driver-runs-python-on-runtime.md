# Bug 390: `pagefill.aio` aborts at exit, and its heartbeats wait for the GIL

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of applications.
- **Case:** `tests/cases/clients/asyncio_driver_aborts_at_exit.py`, `tests/cases/clients/asyncio_heartbeats_wait_for_gil.py`.
- **Cause:** the runtime's only thread takes the GIL to wake the event loop.
