# Bug 471: a download or fork omitted lost records that the running owner had seen

- **Status:** fixed.
- **Found by:** a model-run check of the fixes of bugs 285 to 468.
- **Case:** `tests/cases/backup/download_beside_running_owner_omits_lost_records.py`.
- **Symptom:** the store lost the last 3 records, and no server stopped. Through another server than the owner, a download had 2 of 5 rows.
- **Cause:** bug 454's fix asked only the restarted members for the end of the log. That suffices for a takeover, whose votes carry the others' ends.
- **Fix:** a download or fork asks every member.
- **Cost:** it waits up to 1 s for a member that does not answer.
