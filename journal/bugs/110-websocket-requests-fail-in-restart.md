# Bug 110: A graceful restart failed requests on a WebSocket

- **Found by:** a model-run check of the clients.
- **Cases:** `tests/cases/clients/websocket_requests_fail_in_graceful_restart.py` (also `--transactions`).
- **Symptom:** during a rolling restart, `@libsql/client` failed reads of 20 kB, and short transactions,
  with `HRANA_PROTO_ERROR`. None of them had run.
- **Cause:** the drain held responses in the WebSocket library's buffer, which writes itself at 128 KiB. And
  it held nothing while any transaction was open, so overlapping transactions never ended.
- **Fix:** `write_messages` holds responses in a list of its own, and decides for each: one after which its
  stream is in a transaction is sent, and any other is held. Each task of the client so stops after its
  COMMIT. If a transaction stays silent, the held responses are released, as it may be waiting for one.
  The largest held response is sent first, so that it ends in the same read as the others and the closure. With one
  task that reads 1 MB and nine that read one value (`--one-large`), three runs of three restarts had 12, 17 and 19
  failures without that order. With it, 12 runs on a busy machine had 0 (six runs), 1, 10, 10, 10, 11 and 20, and four
  earlier runs had 0, 0, 0 and 1. So the order does not prevent the failures, and the ranges overlap. `cases.txt` omits
  that variant; `largest_held_response_is_sent_first` tests the order.
- **Not fixed:** held responses after the first that exceed one read of the client's socket reach it in parts. A task that
  sends again between two parts fails with the same error, unrun. Hrana has no message that stops a
  client without failing its pending requests, and WebSocket messages cannot be interleaved.
  Sending them earlier only brings each task's next large request. The client moves to a new connection by itself
  when the old one is 60 s old, but waiting for that exceeds `--shutdown-timeout`.
  The case shows this with `--large`, as an expected failure.
- **Why no closure can be safe:** `@libsql/client` leaves a socket in two ways only (`#openStream` in its `ws.js`): when it is
  closed, which fails every pending request, or at an age of 60 s. A request that was sent on a socket can be answered only there.
  Only the last message can share a read with the closure, so each earlier large response can bring a request that must fail.
  To wait for those 60 s would help that client alone. In a rolling restart its socket is always new, so each server would take
  over a minute, and a supervisor's SIGKILL would turn requests that did not run into unknown outcomes. That was not built. The same
  holds for [bug 196](196-websocket-drain-never-becomes-quiet.md). HTTP and the proxy have no such limit.
- **Tests:** `sql::tests::websocket_shutdown`.
- **Cost:** up to 32 MiB of held responses for each WebSocket during a shutdown.
