# Bug 109: `PRAGMA temp.user_version` passed to another stream

- **Found by:** a model-run check of the clients.
- **Cases:** `tests/cases/clients/temporary_user_version_passes_between_streams.py`.
- **Symptom:** a new stream read the value that a closed one had set.
- **Cause:** the pragma did not mark its connection as modified, so that returned to the pool.
- **Fix:** any pragma that writes to the temporary database does.
- **Tests:** `close::session_that_has_changed_a_temporary_header_is_not_reused`.
- **Cost:** none.
