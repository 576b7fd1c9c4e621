# Bug 433: an applied restore in place gets `UNAVAILABLE`

- **Found by:** a model-run check of the operator's tools.
- **Case:** `tests/cases/backup/applied_restore_reports_unavailable.py`.
- **Symptom:** after an owner's death and a reset, the third attempt failed with `UNAVAILABLE` while the second committed.
- **Cause:** an owner allowed for a running earlier attempt only in the first attempt's epoch.
- **Fix:** it also does whenever more than one attempt has preceded.
