# Bug 297: an open transaction reads a stale value

- **Found by:** a model-run check of suspected bugs.
- **Case:** `tests/cases/replication/transaction_reads_stale_value.py`.
- **Symptom:** the standby returned `new`. A later `BEGIN; SELECT` on the owner returned `old`, and the value stayed `new`.
- **Cause:** an open transaction's response leaves early if a verifier gets the same results on the owner's durable state. One pending commit had changed the value and another had changed it back. The standby had read the first from the bucket and revealed it, and the second was lost.
- **Fix:** the verifier repeats the transaction on every state back to a durable one. It skips states in which no page that it used has changed, and stops once the durable txid has caught up. No verifier is kept between requests.
- **Rejected, by reading:** a follower that refuses to reveal a commit which its owner has not reported as durable. A successor that is not yet fenced, a download and a fork read the same log, so each would need that rule.
- **Test:** `transaction_depends_on_a_commit_that_reverts_what_it_reads` in `pagefill-sqlite`.
- **Cost:** a request of a contended transaction repeats its earlier statements once for each pending commit that changed its pages. With all fixes of that time, contended interactive transactions are [5 to 9% slower](../cost-of-fixes.md).
