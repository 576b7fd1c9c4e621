# Bug 152: `revoke` could miss a server that was cut off for over 15 minutes

- **Found by:** a model-run reading of the fix of [bug 53](053-revocation-misses-servers.md). The missing record
  was reproduced in virtual time, not on separate processes.
- **Symptom:** from 15 minutes into a partition, a running server was without a member record for seconds at a
  time. `revoke` then neither notifies nor waits for it, and it reuses a manifest for reads for up to 2.5 s.
- **Cause:** peers deleted the record of a silent server in every round, although it still used the bucket.
- **Fix:** the record is deleted only if the server also fails a probe through the bucket. A server that has lost
  the store too has no record between the store's return and its next listing, so `revoke` always waits the 5 s after
  which no earlier manifest is trusted.
- **Tests:** `revocation::server_that_is_cut_off_from_its_peers_keeps_its_record` and
  `revocation_outlasts_the_manifest_of_a_reader_without_a_record`.
- **Cost:** three store requests in each round of a server with such a peer. `revoke` takes 5 s. `quota` does not
  wait, since only the voters, which the log names, enforce it.
- **Related leads, not bugs:** the manual says that `exp` is checked as a request starts, so it does not end a running one.
  A peer message of version 2 has no key id, so a running request outlives its key's retirement, but only between a server
  of `2c31e40` and another. The receiving server still checks the key of each new request.
