# Bug 530: a lone write failed after a stall of 5 s instead of 30 s

- **Status:** fixed.
- **Found by:** a model-run check of the fixes for disks.
- **Symptom:** the only client's `CREATE INDEX` got `SQLITE_IOERR` if the disk stalled in its first 3 s. Nothing was applied. `0059abb1` fails that write too.
- **Cause:** `run_write_job` queues for the write lock again before a thread has taken its job, and so counted as its own waiter for 8 s.
- **Fix:** it leaves that queue when its job starts. Waiting for the whole batch instead would remove the lock's timeout from a write behind a schema change.
- **Test:** `tests/cases/local_disk/lone_write_abandons_short_stall.py`.
- **Cost:** one more wake-up of the request's task for each write that runs on a thread.
