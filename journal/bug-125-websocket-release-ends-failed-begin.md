# Bug 125: statements autocommit on a WebSocket after a failed BEGIN

- **Found by:** a model-run check of the changes to SQL and its clients.
- **Cases:** `tests/cases/clients/websocket_release_ends_failed_begin.py`, an expected failure.
- **Symptom:** It happens if the BEGIN came with a RELEASE or ran in a cursor. It was shown with raw Hrana only.
- **Cause:** `record_result` clears the failure for any RELEASE, even one that failed, and `open_cursor` assumes that its BEGIN succeeded.
- **Fix:** open, and not attempted. Proposed: Decide from the BEGIN's own result.
