# Bug 130: a handover expired a transaction before its 5 s

- **Found by:** a model-run check of the changes to the cluster.
- **Cases:** `tests/cases/replication/short_transaction_expires_in_handover.py`.
- **Symptom:** With overlapping transactions, one expired 0.5 s after its BEGIN. The fix of bug 94 caused this.
- **Cause:** The 5 s counted from the start of the handover, and new transactions begin during the first 4.5 s.
- **Fix:** `Streams` records when each transaction's first request was answered. `quiesce` expires only a writer that is
  5 s old, and waits for younger transactions and for those that are queued for the write lock. A stream with other state
  now also waits at `stream_gate` before a new transaction, or it could prolong that wait.
- **Tests:** `overlapping_transactions_each_get_five_seconds` in `crates/pagefill-cluster/tests/handover.rs`.
- **Cost:** a handover, and the new transactions that wait for it, can take up to 13 s longer: 8 s in the queue and 5 s of work.
