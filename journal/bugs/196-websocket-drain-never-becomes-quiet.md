# Bug 196: a restart stalled a WebSocket for 20 s if new transactions kept arriving

- **Status:** fixed for a client that has moments without a transaction, and reduced for others.
- **Found by:** a model-run check of the fix of [bug 178](178-websocket-drain-fails-short-transaction.md).
- **Case:** `tests/cases/clients/websocket_drain_never_becomes_quiet.py`; with `--overlap` it still fails.
- **Symptom:** `@libsql/client` began a transaction every 150 ms, each in a new task. After SIGTERM, every COMMIT's
  response was held for up to 20 s, and 14 transactions failed with `HRANA_PROTO_ERROR`. None of those was applied.
- **Cause:** the drain waited for 250 ms of silence, which only a fixed set of tasks produces. Since bug 178 each new
  transaction also moved its deadline.
- **Fix:** a transaction that is requested over 1 s after responses were last sent is that of a new task. From then on
  10 ms of silence suffice, with nothing open or unanswered. If ten transactions that were requested after the first 6 s
  have begun, the socket closes as soon as the earlier ones have ended.

  | Load | Before: failures, longest latency | After |
  |---|---|---|
  | A write every 150 ms | 14, 20 s | 0, 1.1 to 1.3 s (4 runs) |
  | `--overlap` | 15, 20.6 s | 3, 7.9 s (2 runs) |
  | A write every 50 ms | 105, 20 s | 41 and 54, 9.0 and 9.6 s |

- **Not fixed:** a client that always has a transaction open loses those that are open or queued at the closure. So does
  a transaction whose first request crosses the closure in the network. Hrana has no message that stops a client
  without failing its pending requests, and `transaction()` needs no response, so holding one does not stop it either.
- **Tests:** `client_that_keeps_beginning_transactions_is_closed_between_two`,
  `overlapping_new_transactions_do_not_prolong_the_drain` and `late_transactions_do_not_shorten_the_time_of_an_earlier_one`
  in `sql::tests::websocket_shutdown`.
- **Cost:** a transaction that is requested after the first 6 s can get less than 5 s.
