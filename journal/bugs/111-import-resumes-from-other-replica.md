# Bug 111: An import resumed from another replica's rows

- **Found by:** a model-run check of the operator's tools.
- **Cases:** `tests/cases/migration/import_resumes_from_other_replica.py`.
- **Symptom:** after an interrupted import from the wrong replica, the right one gave a tenant with the wrong
  database's rows.
- **Cause:** the checkpoint identified a file by TXID, millisecond and page count, which databases of one
  Litestream process share.
- **Fix:** the checkpoint names the replica's location, and the WAL salts are compared where both files have
  them.
- **Tests:** `migration::import_does_not_resume_from_another_replica_with_the_same_headers`.
- **Cost:** a replica that has moved is read from its snapshot again.
