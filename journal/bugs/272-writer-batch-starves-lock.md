# Bug 272: two busy writers starved handovers, restores, deletions and writes by `sql_id`

- **Found by:** a model-run check of the core.
- **Case:** `tests/cases/overload/writer_batch_starves_lock.py`, also with `--sigterm`.
- **Symptom:** while two clients sent writes of 0.5 s in a loop, a write by `sql_id` failed with `SQLITE_BUSY`, and a restore
  in place or a deletion with `OVERLOADED`. With writes of 1.5 s, SIGTERM exceeded `--shutdown-timeout` without a handover.
- **Cause:** `WriterQueue::run_writers` ran up to 64 writes under one hold of the write lock, including those that arrived
  after other waiters. A waiter outside that queue times out after 8 s.
- **Fix:** a batch starts no further write after 20 ms. The lock is fair, so a waiter waits for at most one batch for each
  writer that arrived before it.
- **Test:** `group_commit::consecutive_slow_writes_release_the_write_lock_to_a_write_by_sql_id`.
- **Cost:** at most one more transfer of the lock between threads every 20 ms. Not measured.

## A queue of over 8 s

- **Found by:** a model-run check of the fix.
- **Case:** `tests/cases/overload/write_queue_fails_restore.py`. It is a race, and can pass.
- **Symptom:** while 40 clients sent writes of 0.5 s, 3 of 8 restores in place and deletions failed with `OVERLOADED`.
  With 24 clients, a write by `sql_id` failed with `SQLITE_BUSY`. SIGTERM succeeded in 9 to 17 s.
- **Cause:** `Owner::quiesce` waits behind the earlier writers, with their timeout of 8 s.
- **Fix:** that wait goes on while the lock changes hands. The earlier waiters leave the queue within 8 s.
  A write by `sql_id` waits as long as any other write, and reports the timeout as `SQLITE_BUSY`.
- **Test:** `group_commit::deletion_outlasts_a_write_queue_of_over_8_seconds`.

## Throughput

In three alternating runs of `pagefill-bench commit --durability replicated --tenants 1 --aging-writes 100 --rates 100 --duration 6s`, 256 clients reached 4,190 to 4,330 commits a second on `680f6f9`, and 4,120 to 4,310 on `7935bbd`.
