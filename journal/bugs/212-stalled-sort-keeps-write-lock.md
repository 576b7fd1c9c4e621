# Bug 212: a write that waited for a stalled `TMPDIR` kept the write lock

- **Status:** narrowed. It is open for the limits below.
- **Found by:** a model-run check of disk faults.
- **Case:** `tests/cases/local_disk/stalled_sort_keeps_write_lock.py`, also with `--vacuum`. With `--repeated` it is an expected failure.
- **Symptom:** with `TMPDIR` frozen, one `CREATE INDEX` failed the tenant's other writes with `OVERLOADED` for 30 s. A `VACUUM` did so until the disk resumed.
- **Cause:** a call on a file cannot be interrupted. Only the statement timeout took the lock away, and not from a `VACUUM`.
- **Fix:** a statement loses the lock once one call on a temporary file has taken 5 s, by the means of bug 52. When the disk resumes, its transaction fails with `SQLITE_INTERRUPT`. A query outside a write transaction, and a `VACUUM` that has committed, still succeed. In 45 s of the case no write failed, and the slowest took 5.6 s.
- **Test:** `crates/pagefill-cluster/tests/stalled_temporary_file.rs`.
- **Cost:** such a write used to survive a stall of up to 30 s.
- **Limits:** the statement itself, and its thread, still wait for the disk. Each one holds the lock for 5 s, so two in a row can fail a waiting write. A stall that begins inside a commit, a rollback or a savepoint statement, or at the last write of a cursor's file, still keeps the lock. `stalled_transaction_end_keeps_write_lock.py` has an expected failure for each.
