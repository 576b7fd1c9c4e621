# Bug 168: a `SELECT` in a transaction failed with `OUTCOME_UNKNOWN`

- **Found by:** a model-run check under faults.
- **Case:** `tests/cases/replication/query_in_transaction_has_unknown_outcome.py`.
- **Symptom:** the owner was lost during a query of an open transaction, and no successor could start. The error said
  that the request may have been applied.
- **Cause:** the router turned that error into `UNAVAILABLE` only for a read without stream state.
- **Fix:** it does so for every request that only reads and cannot commit its transaction (bug 167).
- **Tests:** `lost_request_of_a_transaction_has_an_unknown_outcome_only_if_it_may_commit` in `crates/pagefill-cluster/tests/handover.rs`.
- **Cost:** such a request is parsed once more after its failure.
