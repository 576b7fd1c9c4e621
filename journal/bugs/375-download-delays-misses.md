# Bug 375: a download delays other tenants' misses and commits

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of missing pages.
- **Case:** `tests/cases/overload/download_delays_misses_of_other_tenants.py`.
- **Cause:** its reads use the bulk lane, which has no window.
