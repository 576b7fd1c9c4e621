# Bug 366: new standbys hardly load under CPU pressure

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of the limits.
- **Case:** `tests/cases/overload/new_standbys_load_slowly_under_cpu_pressure.py`.
- **Cause:** each read of a working set waits twice in the queue for spare CPU, while it holds one of the server's two permits.
