# Bug 219: one silent peer connection hung requests until TCP gave up

- **Found by:** a model-run check of the core.
- **Case:** `tests/cases/replication/silent_data_connection_hangs_requests.py`, also with `--owner` and `--sigterm`.
- **Symptom:** a single TCP flow stopped delivering, as after the loss of a firewall's state entry. Requests through it got
  no response, or the tenant took no writes, for the whole 50 s of the case. `/health` stayed 200. Nothing was lost.
- **Cause:** a call ends only when its peer stops answering pings, and pings succeeded on the control lane. Only that lane
  had a `TCP_USER_TIMEOUT`, so the data connection stayed in use for the kernel's default of about 15 minutes.
- **Fix:** the data lane has a user timeout of 6 s. That alone would miss a call that was acknowledged and waits for its
  reply, so the lane also sends keepalive probes after 2 s without traffic.
- **Replies alone:** a later model-run check dropped only the large packets of replies, as a path MTU black hole does
  (`undelivered_replies_hang_writes.py`). Everything that the caller sent was acknowledged, so writes still hung. Accepted
  sockets now have the user timeout too, after which the caller's next packet gets a reset.
  Its test is `accepted_connection_ends_if_its_reply_is_not_acknowledged`.
- **Tests:** in `tcp.rs`, where a socket filter drops the packets: `call_is_lost_if_its_connection_drops_the_request`,
  `call_is_lost_if_its_connection_fails_before_the_reply` and `slow_call_succeeds_on_a_working_connection`.
- **Cost:** two small packets every 2 s on each idle data connection, [since limited](../routing.md#keepalive-probes) to those with a call. A connection also ends if its receiver's window stays
  closed for 6 s, and its calls are then retried.
