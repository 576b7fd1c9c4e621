# Bug 299: a running schema change committed after the read that settled it

- **Status:** fixed.
- **Found by:** a model-run check of the core on real links.
- **Symptom:** a driver was cut off during `CREATE TABLE ... AS`, and reported `OUTCOME_UNKNOWN`. A read showed no table, and the statement committed 6 s later.
- **Cause:** the copy had no deadline, since it may run for hours.
- **Fix:** it has the ordinary deadline, which the driver renews while the owner reports a running copy. The driver waits out the last one that it has sent.
- **Test:** `tests/cases/clients/running_schema_change_commits_after_read.py`, `running_write_commits_until_its_renewed_deadline`, `schema_change_commits_after_its_first_deadline`, and the planted bug `ReportBeforeRenewedDeadline`.
- **Cost:** one request a second while such a statement runs. On servers of `0059abb1`, a request that commits a schema change has the ordinary timeout.
