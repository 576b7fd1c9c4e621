# Bug 406: a small earlier state cannot be downloaded

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of the operator's tools.
- **Case:** `tests/cases/administration/download_of_small_state_is_refused.py`.
- **Cause:** a restore reserves the latest state's size for any target.
