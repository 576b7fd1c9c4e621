# Bug 62: transactions with large parameters deadlocked on one WebSocket

- **Found by:** a model-run check of the clients.
- **Cases:** `tests/cases/clients/websocket_concurrent_transactions_deadlock.py`.
- **Symptom:** 60 concurrent transactions of 2 MB committed nothing in 60 s.
- **Cause:** reading paused while unanswered requests held 32 MiB. They waited for the write lock, whose
  holder's COMMIT was unread behind them.
- **Fix:** `FlowControl` goes on reading while a stream waits for the next request of its transaction. Those
  requests count toward the server's `BufferBudget`, past which a large one gets `OVERLOADED`. Refusing at 32
  MiB would have failed traffic that works over HTTP.
- **Tests:** `websocket_failures::commit_is_read_behind_large_requests_that_wait_for_it`.
- **Cost:** none. A COMMIT still travels behind what its client has sent before it, so on a slow link that can
  outlast the idle timeout.
