# Bug 545: a deletion succeeded without deleting, if the store had lost the last log record

- **Status:** fixed.
- **Found by:** a model-run check of the core.
- **Case:** `tests/cases/backup/deletion_ignores_lost_last_record.py`.
- **Symptom:** `DELETE` succeeded without a tombstone. After a restart the tenant served its old token, without its last commit.
- **Cause:** the running owner wrote its seal after the free slot, where no reader counts it. `finish_deletion` found an active
  tenant, which the owner took for the name's next one. It then deleted its files and its known end, the only proof of the record.
- **Fix:** before its seal, the owner reads the log as a new reader would, with `Log::find_gap`. A gap fails the deletion with
  nothing applied, and its proof is stored. The owner still has every commit, so `snapshot` repairs the backup, and the deletion
  then succeeds. If `finish_deletion` finds an active tenant, the same check runs again, and a gap gives `OUTCOME_UNKNOWN`.
- **Cost:** a deletion reads the manifest and the log's tail once more while it holds the write lock.
- **A damaged record** did the same harm, as a model-run check of the fix showed with `deletion_discards_copy_of_damaged_record.py`.
  It now fails the deletion too. With 0.8 s added to each store request, that check timed a deletion at 10.5 s, against 8.7.
