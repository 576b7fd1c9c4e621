# Bug 38: a truncated dump or cursor passed as complete

- **Found by:** a model-run check of the clients.
- **Cases:** `tests/cases/clients/truncated_download_passes_as_complete.py`.
- **Symptom:** behind nginx, a server's crash cut a dump or a SELECT short, and neither `curl` nor Python
  reported it.
- **Cause:** the responses had no `Content-Length`. On HTTP/1.0, which nginx speaks by default, the end of the
  connection then ends the body.
- **Fix:** both are spooled before their first byte, so they state their length.
- **Tests:** `sql::tests::dump_and_cursor_state_their_length`.
- **Cost:** none.
