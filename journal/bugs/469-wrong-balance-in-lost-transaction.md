# Bug 469: a lost transaction's balance fails the check of transfers

- **Status:** open. Seen in one of three full runs, and not reproduced yet. The test is unchanged.
- **Found by:** a model-run check, `BucketFailoverTest` of `tests/clients/test_transfers.py`, with seed 3288420715.
- **Symptom:** a Django transfer that ended with `STREAM_EXPIRED` had generated the rowid 209, when 205 was the last one seen. Its balance was not that of the final history's state 208.
- **Likely cause, by reading:** the checker takes a lost transaction's rowid for its position in the history. That rowid can depend on commits that are lost too, and is final only after `COMMIT`. It is a wrong answer if no state from 205 on has that balance, which the run did not print.
- **Next step:** compare a lost transaction's balance with every state that it may have seen, and repeat the test.
