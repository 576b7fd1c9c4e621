# Bug 530: a lone write fails after a stall of 5 s instead of 30 s

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of the fixes for disks.
- **Symptom:** the only client's `CREATE INDEX` gets `SQLITE_IOERR` if the disk stalls in its first 3 s. Nothing is applied. `0059abb1` fails that write too.
- **Cause:** `run_write_job` queues for the write lock again before a thread has taken its job, and so counts as its own waiter for 8 s.
- **Possible fix:** leave that queue when the job is taken. Waiting for the whole batch instead would remove the lock's timeout from a write behind a schema change.
- **Test:** `tests/cases/local_disk/lone_write_abandons_short_stall.py`, an expected failure.
