# Bug 152: `revoke` could miss a server that was cut off for over 15 minutes

- **Found by:** a model-run reading of the fix of [bug 53](bug-53-revocation-misses-servers.md). The missing record
  was reproduced in virtual time, not on separate processes.
- **Symptom:** from 15 minutes into a partition, a running server was without a member record for seconds at a
  time. `revoke` then neither notifies nor waits for it, and it reuses a manifest for reads for up to 2.5 s.
- **Cause:** peers deleted the record of a silent server in every round, although it still used the bucket.
- **Fix:** the record is deleted only if the server also fails a probe through the bucket.
- **Tests:** `revocation::server_that_is_cut_off_from_its_peers_keeps_its_record`.
- **Cost:** three store requests in each round of a server with such a peer. Still open: a server that has lost the
  store too for 15 minutes has no record between the store's return and its next listing.
