# Abandoned requests took the write lock in turn

**Found by** a model-run check of clients.

**Cases:** `tests/cases/clients/client_timeouts_keep_write_lock_taken.py`.

**Symptom.** After one slow transaction, a tenant whose clients time out after 5 s never committed again.

**Cause.** A request went on after its client had left. It took the write lock, and its stream kept that for the idle timeout, although nobody had the baton. Meanwhile the next request in the queue was abandoned too.

**Fix.** A router whose client leaves cancels the request's [lease](009-late-operator-requests.md). The owner then takes the writer out of its queue, refuses its transaction, and keeps no stream for it.

**Tests:** `transaction_whose_client_has_left_does_not_take_the_write_lock` in `crates/pagefill-cluster/tests/late_requests.rs`.

**Cost.** A client that disconnects without waiting for its response can no longer count on the write.
