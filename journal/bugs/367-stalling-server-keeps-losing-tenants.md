# Bug 367: a server that stalls keeps causing false failovers

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of the limits.
- **Case:** `tests/cases/overload/stalling_server_keeps_losing_tenants.py`.
- **Cause:** each observer learns its margin by itself, and forgets it within seconds.
