# Bug 371: a server with a failed write-ahead log stayed in its groups

- **Status:** fixed.
- **Found by:** a model-run check of delayed links.
- **Case:** `tests/cases/replication/server_with_failed_wal_stays_in_groups.py`, also with `--stall`.
- **Symptom:** commits went to the bucket for good, so a store outage failed them. `/health` was 200.
- **Cause:** the speed probe tests only the data directory, and an owner does not check whether a peer persists.
- **Fix:** a log has failed if no batch is synced within 3 s of one being due, plus 1 s for each 10 MB. The server then
  drains as a slow one does, if three quarters of its peers have a working log, so a fault of all logs moves nothing. It
  tries a batch every second, and returns 30 s after one succeeds. A server without a `replicated` group writes no batch.
- **Rejected:** a field in `Load` that only replicated groups heed. Owners of `0059abb1` would ignore it, and the server
  would still need a way to give up the replicated tenants that it owns.
- **Limit:** a server of `0059abb1` does not know `Slowness::FailedLog`, and so does not count among the three quarters.
- **Tests:** `server_leaves_its_groups_until_its_log_works_again`, `servers_keep_their_tenants_if_all_logs_have_failed`.
- **Cost:** the server's `bucket` tenants move too.
