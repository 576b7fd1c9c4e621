# Bug 398: a live transaction expired while a large response arrived or was decoded

- **Status:** fixed for the drivers and the proxy.
- **Found by:** a model-run check of delayed links.
- **Cause:** heartbeats for the new baton started only after the whole response, and the idle timer ran meanwhile.
- **Fix:** the client reads the baton from the first bytes of a response over 8 KiB, and sends heartbeats with `is_receiving` until it has decoded the rest. These restart the idle timer, up to the transaction timeout. Blocking connections send them too, so a response over 2 MiB is decoded on another thread. An allowance by the response's size was rejected: at 1 Mbit/s, a lost client would keep the write lock for minutes.
- **Compatibility:** an owner of `0059abb1` refuses the new peer message, and a server of that release takes the request for an ordinary heartbeat.
- **Python:** the conversion of 9,000,000 values took another 0.6 s, so the heartbeats continue during that of a large result.
- **Tests:** `transaction_is_not_idle_while_its_response_arrives`, `blocking_client_sends_heartbeats_with_the_baton_of_an_incomplete_response`, and in `tests/cases/clients/` `large_result_expires_transaction.py` and `slow_response_expires_live_transaction.py`.
