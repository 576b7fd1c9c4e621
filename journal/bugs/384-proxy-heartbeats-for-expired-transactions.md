# Bug 384: the proxy sent heartbeats for expired transactions

- **Status:** fixed.
- **Found by:** a model-run check of the design.
- **Case:** `tests/cases/clients/proxy_sends_heartbeats_for_expired_transactions.py`, also with `--early`.
- **Symptom:** 100 abandoned transactions caused 900 heartbeats a second, 70 s later.
- **Cause:** the proxy swept its streams only when it stored another, and no client learned of an expiry.
- **Fix:** a heartbeat for a stream that the owner does not have gets `STREAM_EXPIRED`, which ends the heartbeats of the proxy and of the drivers. The proxy also sweeps on a timer, as an owner of `0059abb1` reports nothing. Its routers and clients ignore the new answer.
- **Test:** `transaction_keeps_the_write_lock_until_its_heartbeats_stop` in `crates/pagefill-cluster/tests/cluster/silent_routers.rs`.
