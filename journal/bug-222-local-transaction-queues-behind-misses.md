# Bug 222: a transaction on local pages queues behind other requests' misses

- **Status:** narrowed. It is open while writers hold the reserve permits.
- **Found by:** a model-run check of the core.
- **Case:** `tests/cases/pages/local_transaction_queues_behind_misses.py`.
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
- **Open:** a writer keeps its reserve permit for its 8 s wait for the write lock. If the lock's holder waits for the store,
  40 writers delay a local read transaction by 10 s, and 8 by 0.2 s. A model-run check of the fix found this, and
  `tests/cases/pages/writers_hold_reserve_permits.py` is an expected failure. No fix was tried. Without reserve permits,
  local write transactions would queue behind misses again. A permit taken after the lock could deadlock, since the
  holders of permits wait for that lock.
