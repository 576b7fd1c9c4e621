# An active write transaction blocked a handover

**Found by** a model-run check of the core.

**Cases:** `tests/cases/replication/active_transaction_blocks_handover.py`.

**Symptom.** While a transaction kept sending statements, SIGTERM hung for 60 s, and a drain, a restore in place and a deletion failed.

**Cause.** After its 5 s, `quiesce` only queued for the write lock. Nothing expired the stream that held it.

**Fix.** While `quiesce` waits for the lock, a stream that holds it expires between two of its requests. A statement that is running is not interrupted, so one that takes over 8 s more still fails that attempt.

**Tests:** `write_transaction_that_stays_active_expires_after_five_seconds` in `crates/pagefill-cluster/tests/handover.rs`.

**Cost.** A planned move now also ends such a transaction, as the manual says, where it used to be put off.
