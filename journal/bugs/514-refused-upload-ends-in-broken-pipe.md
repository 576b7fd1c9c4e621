# Bug 514: an upload that was refused early ended in a broken pipe

- **Status:** fixed for a body whose rest arrives within 10 s.
- **Found by:** a model-run check of the operator's tools.
- **Case:** `tests/cases/administration/refused_upload_ends_in_broken_pipe.py`.
- **Symptom:** a client that sends its whole body before it reads got a broken pipe instead of 401, 409, 413 or 429.
- **Cause:** the server closed the socket with unread bytes, which resets the connection.
- **Fix:** `LingeringBody` discards the rest of an upload in the background, while the response is sent at once.
- **Cost and limits:** a refused upload keeps its connection for up to 10 s. After that it is still reset, since a
  client without a token must not hold a connection for as long as it likes.
