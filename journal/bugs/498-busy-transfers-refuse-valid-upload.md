# Bug 498: a valid upload got a final 400 or 413 while other uploads ran

- **Status:** fixed.
- **Found by:** a model-run check of the operator's tools.
- **Cases:** `tests/cases/overload/busy_transfers_refuse_valid_upload.py`.
- **Symptom:** the file fitted the transfers' share, and the temporary files of its checks did not. The 400 advised
  `--accept-unverified-fts`.
- **Cause:** since the fixes of bugs 379 and 380, these files count toward the share, and their refusal was always
  `QuotaExceeded`. SQLite reduces it to `SQLITE_FULL`, which a check took for a property of the database.
- **Fix:** `run_upload_check` counts the files of one upload's checks. If one is refused although they and the upload
  would fit the share alone, the upload gets `OVERLOADED`, whatever the checks have made of the error.
- **Tests:** `transfers_and_files_on_the_data_disk_have_shares`.
