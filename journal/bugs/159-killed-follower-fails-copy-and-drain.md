# Bug 159: a killed `import --follow` failed `copy` and `drain`

- **Found by:** a model-run check of migration. It was a regression of `4f15659`.
- **Cases:** `tests/cases/migration/killed_follower_fails_copy_and_drain.py`.
- **Symptom:** after a follower was killed in its last upload, `copy` and the `drain` of a restarted server exited
  with 1, even after `cutover --undo`. SQL gave `TENANT_NOT_FOUND`, where the manual said `UNAVAILABLE`.
- **Cause:** the follower's announcement gave an inactive tenant a second error, `ActivationPending`, which two of
  the loops over tenants did not expect.
- **Fix:** that error is removed, so every reader has one case again. The undo now cancels the activation (bug 23),
  and SQL's `TENANT_NOT_FOUND` is final (bug 144), as the manual now says.
- **Tests:** `migration::follower_that_is_killed_in_its_last_upload_does_not_fail_a_copy`, which fails without the
  fix. It replaces `tenant_is_not_reported_absent_while_a_killed_follower_may_activate_it`, a test of the removed error.
- **Cost:** `verify` and `restore` report no tenant while such an activation is in flight, as for any other creation.
