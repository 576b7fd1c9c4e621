# Bug 130: a handover expires a transaction before its 5 s

- **Found by:** a model-run check of the changes to the cluster.
- **Cases:** `tests/cases/groups/short_transaction_expires_in_handover.py`, an expected failure.
- **Symptom:** With overlapping transactions, one expired 0.5 s after its BEGIN. The fix of bug 94 caused this.
- **Cause:** The 5 s count from the start of the handover, and new transactions begin during the first 4.5 s.
- **Fix:** open, and not attempted. Proposed: Expire a writer only once its own transaction is 5 s old.
