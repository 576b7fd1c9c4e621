# Bug 132: two failures in quick succession fail plain requests

- **Found by:** a model-run check of the changes to the cluster.
- **Cases:** `tests/cases/groups/double_failure_fails_requests.py`, an expected failure.
- **Symptom:** Killing the owner, and the standby 50 to 150 ms later, fails writes and even reads with `OUTCOME_UNKNOWN`. The fix of bug 48 caused this.
- **Cause:** The limit counts every server that ends while it has the request, even if that only waits for a takeover.
- **Fix:** open, and not attempted. Proposed: Count only servers that may have run it, and never give a read an unknown outcome.
