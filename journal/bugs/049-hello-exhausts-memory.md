# Bug 49: a client with no token exhausted a server's memory

- **Found by:** model-run checks of overload and of credentials.
- **Cases:** `tests/cases/overload/websocket_without_token_exhausts_memory.py`,
  `tests/cases/overload/hello_without_token_exhausts_memory.py`.
- **Symptom:** four `hello` messages of 32 MiB took a server past 6 GB.
- **Cause:** the limit of 32 MiB applied before `hello`, and `serde` buffers a tagged object as a tree of up
  to 60 times its size. With any token, HTTP had the same amplification.
- **Fix:** the socket refuses to read more than 128 KiB until `hello` has succeeded (`ReadLimit`); the
  WebSocket library cannot change its own limit after the handshake. On both transports, `parse_json`
  estimates the tree of a large message, refuses one over 1 GiB, and lets only 1 GiB of trees be built at
  once.
- **Tests:** `websocket_failures::large_message_is_not_read_before_hello_has_succeeded` and
  `json::tests::message_with_too_many_values_is_refused_unless_they_are_in_a_string`.
- **Cost:** one more pass over a message of more than 256 KiB. A request is limited to about 4 million arrays
  and objects; 32 MiB of NULL arguments are 2 million.
