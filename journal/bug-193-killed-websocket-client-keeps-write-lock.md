# Bug 193: a client that disconnected in a transaction could leave the write lock held

- **Found by:** a model-run check of the fix of [bug 157](bug-157-websocket-disconnect-does-not-withdraw-write.md).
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

## Still open

On a busy machine, a write waited 5 s in 3 of 48 runs of the case on `7935bbd`, each of up to 60 kills. It did in none of 95 runs on `287791b`, and in none of 28 each on `ce807c5` and `23d16f2`, so it may be a regression. The cause is not known, and no fix was tried. The case is an expected failure.
