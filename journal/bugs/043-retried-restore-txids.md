# A retried restore reported another restore's txids

**Found by** a model-run check of leads from reading the code.

**Cases:** `tests/cases/backup/retried_restore_reports_later_restore.py`.

**Symptom.** If a second restore ran between a restore and its retry, the first answered with the second's txids. Restoring its `previous_txid` did not undo it.

**Cause.** The retry described the tenant's newest restore.

**Fix.** The receipt's txid identifies the restore: it is the one before it. A first attempt describes the txid in its own seal.

**Tests:** `retried_restore_reports_its_own_txids_after_another_restore` in `crates/pagefill-cluster/tests/late_requests.rs`.

**Cost.** None.
