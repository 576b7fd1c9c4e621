# Bug 222: a transaction on local pages queues behind other requests' misses

- **Status:** fixed.
- **Found by:** a model-run check of the core.
- **Case:** `tests/cases/overload/local_transaction_queues_behind_misses.py`.
- **Symptom:** GETs of layers stall while 400 requests miss pages. `BEGIN`, a read of a local page and `COMMIT` then take
  40 s, and the same read outside a transaction 0.02 s. No answer is wrong.
- **Cause:** a job on an open stream cannot be aborted at a miss. So on an incomplete tenant `run_job` takes one of the 96
  cold-thread permits in advance, unless the stream holds the write lock.
- **Fix:** a job that finds no such permit gets one run-ahead pass. If that predicts no miss, it takes one of 16 reserve
  permits. The prediction selects only the permit, so a wrong one cannot change a result. The transaction takes 0.04 s.
- **Rejected:** taking the permit at the first miss. The job then already occupies a thread, and would have to fail its statement.
- **Test:** `local_transaction_runs_while_misses_hold_every_cold_thread` in pagefill-cluster's `cold_requests`.
- **Cost:** that pass. A job that misses a page after all, such as a pragma that run-ahead skips, keeps its reserve permit
  while it waits. So 16 of a tenant's 128 threads can never block on a page, where 32 could not before.
- **Writers:** a writer keeps its permit for its 8 s wait for the write lock. While the lock's holder waited for the store,
  40 writers took the whole reserve, and delayed a local read transaction by 10 s. A model-run check of the fix found this
  (`tests/cases/overload/writers_hold_reserve_permits.py`). Jobs that may write now have their own reserve of 8 permits, and
  that transaction takes at most 0.6 s on a busy machine. A permit taken after the lock could deadlock, since the holders
  of permits wait for that lock. The test is `local_transaction_runs_while_writers_wait_for_the_lock_behind_misses`.
  The cost is up to 8 more blocked threads for a tenant, and 48 for a server.
- **Stored SQL:** `846fcf3` took every stateful request of a stream with stored SQL for a writer, so 12 waiting writers
  delayed a read transaction of `@libsql/client` by 8 to 10 s. A model-run check of that commit found it
  (`tests/cases/overload/stored_sql_read_uses_writer_reserve.py`). The reserve is now selected by the resolved statements,
  and the same test has stored reads and writes. The cost is one more scan of the SQL, only when no cold thread is free.
