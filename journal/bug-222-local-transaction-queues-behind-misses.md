# Bug 222: a transaction on local pages queues behind other requests' misses (open)

- **Found by:** a model-run check of the core.
- **Case:** `tests/cases/pages/local_transaction_queues_behind_misses.py`, an expected failure.
- **Symptom:** GETs of layers stall while 400 requests miss pages. `BEGIN`, a read of a local page and `COMMIT` then take
  40 s, and the same read outside a transaction 0.02 s. No answer is wrong.
- **Cause:** a job on an open stream cannot be aborted at a miss. So on an incomplete tenant `run_job` takes one of the 96
  cold-thread permits in advance, unless the stream holds the write lock.
- **Not tried:** taking the permit at the first miss. The job then already occupies a thread, so waiting for the permit
  would use up the threads of local requests. It would have to fail its statement, which needs a hook in the VFS.
