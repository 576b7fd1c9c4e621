# Log tails and uncommitted pages had no bound

**Found by** a model-run check of overload.

**Cases:** `tests/cases/overload/bulk_load_grows_log_tail_in_memory.py`, `tests/cases/overload/concurrent_transactions_exceed_page_memory.py`.

**Symptom.** A bulk load of 2 MB transactions grew a server by 110 MB/s. One migration on 30 tenants at once took it past 6 GB.

**Cause.** `--page-memory` counted only commits that wait for a checkpoint. A commit of up to 4 MiB also stays in the log's tail until it is compacted, and nothing slowed writers for that. Uncommitted pages had a limit only for each transaction.

**Fix.** Both have an account in `PageMemory`.

- Once the tails take a quarter of the budget, a tenant with at least the mean compacts its tail, and its writes wait for up to 15 s before they take the lock. At half, `WriteChecks` refuses them. The gap lets writers that are already queued finish.
- At most two merges of 16 to 64 MiB run at once, as for larger ones. With only the limit on tails, a dozen such merges held their segments while they waited for the link, and the server still reached 2.5 GB.
- Once uncommitted pages and other tenants' changes take half, only one transaction may grow past 1/128 of the budget. One must, because a transaction may be larger than the budget. The others wait for up to 20 s and then fail.

**Tests:** `writer_waits_until_a_large_tail_is_compacted` in `crates/pagefill-cluster/tests/backpressure.rs`, and `only_one_transaction_grows_past_the_page_memory` in `crates/pagefill-sqlite/tests/run_ahead/limits.rs`.

**Cost.** A bulk load runs at the speed of its compactions. Concurrent large transactions run one after another, and can fail with `SQLITE_IOERR`.
