# Bug 469: the check of transfers refused a correct balance

- **Status:** fixed, in the test. The product was right.
- **Found by:** a model-run check, `BucketFailoverTest` of `tests/clients/test_transfers.py`, with seed 3288420715.
- **Symptom:** a transfer that ended with `STREAM_EXPIRED` had generated the rowid 209, and its balance was not that of the final history's state 208.
- **Cause:** the checker took a lost transaction's rowid for its position in the history. That rowid counts pending commits, which the failover lost too, and the manual calls it final only after `COMMIT`.
- **Evidence:** 23 more runs had two such transfers, with rowids 68 and 272. Both balances were those of durable states that were not stale: 64 and 65, and 267 to 270.
- **Fix:** a transaction that did not commit may have seen one pending commit of each other program. Its balance must be that of a state in this range, and not stale. A committed one is checked as before.
- **Test:** `test_checker_allows_a_lost_transaction_only_the_pending_commits`.
