# Retries ended in OUTCOME_UNKNOWN in a plain failover

**Found by** a model-run check of replica groups and of the known issues.

**Cases:** `tests/cases/replication/retry_loses_small_responses.py`, `tests/cases/replication/failover_of_busy_tenant_returns_outcome_unknown.py`.

**Symptom.** A failover of a busy tenant failed writes with `OUTCOME_UNKNOWN`. Nothing was lost or repeated.

**Cause.** The log's state has 2,048 receipts, which last 170 ms at 12,000 commits a second, and a route may be 300 ms old. A log head kept only 256 KiB of responses.

**Fix.** Each log head also keeps the receipts and responses of the records that it applied in the last 10 s, up to 262,144 receipts and 32 MiB. It knows from which txid on that list has no gap, since adopting a manifest skips records. The stored format is unchanged. A successor that was not the standby still has only the stored receipts and the responses of the log's tail.

**Tests:** `retry_finds_its_receipt_after_more_commits_than_the_log_state_keeps` and `retries_replay_a_megabyte_of_responses` in `crates/pagefill-cluster/tests/late_requests.rs`.

**Cost.** Memory on the owner and the standby: about 100 bytes and the response for each write of the last 10 s.
