# Bug 53: `revoke`, `quota` and `key reload` missed servers

- **Found by:** model-run checks of credentials, of known issues and of related cluster paths.
- **Cases:** `tests/cases/authentication/revoke_misses_restarted_owner.py`,
  `tests/cases/authentication/revoked_token_reads_outside_group.py`,
  `tests/cases/authentication/quota_and_key_reload_miss_restarted_owner.py` (also `--key`).
- **Symptom:** after `revoke` had succeeded, the token worked for over a minute on a restarted owner, and for
  2.4 s on an isolated server outside the group.
- **Cause:** the commands went to the cached member list, which lacks a new process until the next listing.
  The log's voters were consulted only for members that had failed. A server outside the group reuses a
  manifest for 2.5 s.
- **Fix:** `announce_manifest`, `key reload` and `usage` list the members in the bucket. If one misses the
  notice, `announce_manifest` waits until no manifest from before the change is trusted, and then always
  notifies the voters that the log names.
- **Tests:** `crates/pagefill-cluster/tests/revocation.rs`.
- **Cost:** one listing and one read of the log for each command, and 5 s while a listed server is down.
