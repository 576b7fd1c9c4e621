# Bug 406: a small earlier state could not be downloaded

- **Status:** fixed.
- **Found by:** a model-run check of the operator's tools.
- **Cause:** a restore reserved the latest state's size for any target.
- **Fix:** it reserves the size of each state before it writes that one, and the latest size in advance only if that is the target.
- **Test:** `tests/cases/administration/download_of_small_state_is_refused.py`.
- **Limit:** the restore point from which the state is replayed must fit too.
