# Bug 170: a handover expires a young transaction that began in the request of a COMMIT

- **Status:** fixed for a transaction that begins in the handover's first 5 s, and open for later ones.
- **Found by:** a model-run check of the core.
- **Case:** `tests/cases/replication/chained_transactions_expire_in_handover.py`, an expected failure.
- **Symptom:** a client sends `COMMIT` and `BEGIN IMMEDIATE` in one pipeline. A drain fails a transaction of 0.1 s with
  `STREAM_EXPIRED`. It is rolled back, and nothing acknowledged is lost.
- **Cause:** a transaction got a start time only if its stream had none open when the request arrived.
- **Fix:** `Streams::suspend` gives a new start to each transaction that it has not seen, until the handover expires writers.
- **Not fixed:** a stream that always begins in the request of its COMMIT never releases the write lock, and never waits
  at the gate. If each of its transactions got 5 s, no handover would end. Moving its next transaction to the successor
  would release a lock that `BEGIN IMMEDIATE` has acknowledged, and one request cannot run on two owners.
  So three things cannot all hold for such a stream: a drain ends, an acknowledged lock is kept, and no request fails. The request
  that fails has no effect, and the drivers and the proxy replay its transaction.
- **Tests:** `transaction_that_begins_in_the_request_of_a_commit_gets_five_seconds` in `crates/pagefill-cluster/tests/handover.rs`.
- **Cost:** such a stream delays a handover by up to 10 s, where it was 5 s.
