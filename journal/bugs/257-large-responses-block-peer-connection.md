# Bug 257: one tenant's large messages failed other tenants' writes

- **Found by:** a model-run check of [suspects](../suspects-groups.md), and for requests by a CI run.
- **Case:** `tests/cases/overload/large_responses_block_peer_connection.py --megabits 100`, also with `--requests --readers 4 --latency`.
- **Symptom:** 16 clients read 30 MB at a time through one server. 114 of 120 writes of that server's own tenants failed
  with `UNAVAILABLE` or `OUTCOME_UNKNOWN`. With 8 clients that sent 7 MB at a time, they took 5 to 7 s, and some failed.
- **Cause:** a connection carried whole messages in order, so entries and their acknowledgements waited behind the large ones.
- **Fix:** a message of over 64 KiB travels in fragments. The oldest and the shortest queued message take turns of 64 KiB, and
  the kernel holds at most 128 KiB that is not in flight (`TCP_NOTSENT_LOWAT`). `0fdca77` splits only replies, so the TLS
  handshake names the framing, and requests to it stay whole.
- **Tests:** `small_requests_overtake_a_large_one`, `requests_to_an_earlier_release_are_whole`, and those of `send_queue` and `link`.
- **Cost:** the receiver copies a large message once more.

The slowest request of the other tenants, in single runs on a busy machine:

| Large messages | Link | Before | After |
|---|---|---|---|
| Replies | 1 Gbit/s | 5.6 s | 0.6 s |
| Replies | 100 Mbit/s | 60 s, with 120 errors in 360 | 0.8 s, with none |
| Requests | 100 Mbit/s | 5.3 and 5.4 s | 1.1 s |

## Order

The first fix kept requests in order, "since an entry should not overtake an earlier one". That was wrong: each message has its
own task on the receiver, and the protocol tolerates any order. Only `EndDeliveries` needs one: it must not overtake the attempt
that it ends. It is sent after that attempt's call was dropped, so dropping a call now withdraws whatever of its request is unsent.
The request then arrives first or never.

That also bounds the queues, which before kept the messages of callers that had given up. A caller that gets a fragment of a reply
that it no longer awaits tells the peer to drop the rest. Beyond 512 MiB a queue refuses large messages, and beyond 1 GiB all.

A second connection for large messages would have worked with `0fdca77` too. But an `Append` of 100 kB would still have waited
behind requests of 7 MB, and `EndDeliveries` would have lost its order.
