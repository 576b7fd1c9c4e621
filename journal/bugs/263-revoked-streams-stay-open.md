# Bug 263: the streams of a revoked token stayed open after a disconnect

- **Found by:** a model-run check of bug 244's fix.
- **Case:** `tests/cases/authentication/revoked_streams_stay_open.py`.
- **Symptom:** a WebSocket with 200 streams disconnected after `revoke`. With a new token, 142 of 200 new streams got
  `OVERLOADED`, and some still did 44 s later.
- **Cause:** the owner refused a `Close` with the revoked grant, so the streams stayed until they expired.
- **Fix:** the owner drops the stream that a lone `Close` names, and still returns the token's error.
- **Rejected, by reading:** accepting that `Close`. A WebSocket checks its token with one before it fetches from a cursor.
- **Test:** `close_with_a_revoked_token_is_refused_but_frees_its_stream`.
- **Cost:** a revoked token can roll back a stream whose current baton its holder has.
