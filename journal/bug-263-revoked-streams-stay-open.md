# Bug 263: the streams of a revoked token stay open after a disconnect

- **Status:** open. No fix was tried.
- **Found by:** a model-run check of bug 244's fix.
- **Case:** `tests/cases/clients/revoked_streams_stay_open.py`, an expected failure.
- **Symptom:** a WebSocket with 200 streams disconnects after `revoke`. With a new token, 142 of 200 new streams get
  `OVERLOADED`, and some still do 44 s later.
- **Cause, by reading:** the owner refuses a `Close` with the revoked grant, so the streams stay until they expire.
- **Fix to try:** accept a lone `Close` with a revoked grant.
