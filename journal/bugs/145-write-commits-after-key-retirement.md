# Bug 145: a running pipeline committed after its token's key was retired

- **Found by:** a model-run check of the operator's tools.
- **Cases:** `tests/cases/authentication/write_commits_after_key_retirement.py`.
- **Symptom:** the `INSERT` at the end of a long pipeline committed 9 s after `key reload` had removed its token's key.
- **Cause:** the checks of [bug 54](054-credentials-checked-on-arrival.md) knew only the token's issue time.
- **Fix:** `Grant` names the signing key, and the same checks refuse one that the executing server has removed or
  that the bucket records as retired. A key that it has yet to load is accepted, as step 2 of a rotation needs.
  The id follows the message in protocol version 3, so messages of version 2 are unchanged.
- **Tests:** `credentials::running_pipeline_commits_nothing_after_its_key_is_retired`, and
  `key_is_rotated_without_failing_a_request` for a key that the owner lacks.
- **Cost:** up to 6 bytes in a peer message. A token's expiry still does not end a running request.
