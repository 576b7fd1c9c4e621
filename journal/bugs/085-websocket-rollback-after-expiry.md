# Bug 85: `rollback()` of an expired transaction failed on a WebSocket

- **Found by:** a model-run check of the clients.
- **Cases:** `tests/cases/clients/websocket_rollback_fails_on_expired_stream.py`.
- **Symptom:** `rollback()` failed with `STREAM_EXPIRED`, which hid the error for which the application rolled
  back.
- **Cause:** a ROLLBACK was excused only if an earlier request had already met the expiry.
- **Fix:** `StreamTask::fail_requests` also answers a ROLLBACK of the pipeline that meets it.
- **Tests:** `websocket_failures::rollback_succeeds_as_the_first_request_after_expiry`.
- **Cost:** none.
