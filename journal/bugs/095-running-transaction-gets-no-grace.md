# A handover expired a transaction at once if a statement of it was running

**Found by** a model-run check of the core.

**Cases:** `tests/cases/replication/running_transaction_gets_no_grace_period.py`.

**Symptom.** A transaction that was reading at SIGTERM got `STREAM_EXPIRED` after 0.5 s instead of its 5 s.

**Cause.** A stream leaves the table while its request runs, and `quiesce` looked only at the table.

**Fix.** Running requests of interactive transactions are counted too.

**Tests:** `transaction_whose_statement_is_running_may_commit_before_the_handover` in `crates/pagefill-cluster/tests/handover.rs`.

**Cost.** None.
