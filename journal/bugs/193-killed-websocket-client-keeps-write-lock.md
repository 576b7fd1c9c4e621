# Bug 193: a client that disconnected in a transaction could leave the write lock held

- **Found by:** a model-run check of the fix of [bug 157](157-websocket-disconnect-does-not-withdraw-write.md).
- **Case:** `tests/cases/clients/killed_websocket_client_keeps_write_lock.py`.
- **Symptom:** in 4 of 20 kills of a WebSocket client on a server other than the owner, the next write waited for the
  transaction's idle timeout.
- **Cause:** the disconnect dropped a call whose reply was in transit, and with it the new baton. The owner had
  finished the request, so it ignored the cancellation of its lease. A request over HTTP had the same window.
- **Fix:** a suspended stream keeps the lease of its last request, and expires once that is cancelled. A router that
  has a response no longer cancels the request's lost attempts, since they share that lease.
- **Tests:** `transaction_ends_if_its_client_leaves_while_the_reply_is_in_transit` and
  `transaction_continues_after_a_retry_has_replayed_its_reply` in `crates/pagefill-cluster/tests/late_requests.rs`.
- **Cost:** the owner checks its streams every 250 ms; over 60 kills the longest write took 0.27 s. An owner of
  `2c31e40` has no leases, and keeps the lock until the idle timeout.

## A cancellation that overtakes its request

The stall came back in 3 of 48 runs on a busy machine. The sender puts `CancelLease` behind its request on one connection, but the receiver runs each frame in a task of its own. The cancellation could run first, find no lease, and be forgotten. Pausing the owner for 8 ms, so that it reads both frames at once, triggers it.

A cancellation now creates the lease if need be, and keeps it for one lease duration, after which an overtaken attempt has expired anyway. `EndDeliveries` had the same race, but remembering it would also end a later attempt through the same relay. So the transport numbers messages as they arrive, and an end applies only to lower numbers. Running the start of each handler on the connection's task would have kept the order only while the sender's verification needs no wait.

Tests: `transaction_ends_if_a_cancellation_overtakes_its_request`, `end_of_deliveries_applies_by_arrival_order_whichever_task_runs_first`, and the case with `--pause`.
