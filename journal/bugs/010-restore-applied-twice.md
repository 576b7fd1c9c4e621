# A restore in place was applied twice

**Found by** a model-run check of backups and replica groups.

**Cases:** `tests/cases/backup/restore_in_place_applied_twice.py`, `tests/cases/backup/retried_restore_is_applied_twice.py`.

**Symptom.** After a failover, the retry of a restore ran again, and undid writes that were acknowledged since the first.

**Cause.** The retry did not find its receipt. `put_seal` replaced the seal's commits, which hold that receipt, with the unshipped tail. And the receipt has the txid before the restore, so when it was the last one evicted, the log still seemed to reach back far enough.

**Fix.** The tail goes before the seal's own commits. A retry no longer rests on the absence of a receipt: it runs only if the tenant has had no restore at all since the first attempt. Otherwise it answers from its receipt, or with `OUTCOME_UNKNOWN`.

**Tests:** `retried_restore_whose_seal_had_a_tail_is_applied_once` and `retried_restore_whose_receipt_was_just_evicted_is_not_applied_again` in `crates/pagefill-cluster/tests/late_requests.rs`.

**Cost.** A retried restore that another restore has overtaken returns `OUTCOME_UNKNOWN`, where it used to run.
