# Bug 117: `cutover` exited with 0 although Litestream could not upload a large WAL

- **Found by:** a model-run check of the fix of bug 24.
- **Cases:** `tests/cases/migration/large_wal_strands_cutover.py`.
- **Symptom:** with a WAL above `truncate-page-n`, `import --follow` never ended, and nothing said why.
- **Cause:** Litestream 0.5.10 tolerates no error in a `TRUNCATE` checkpoint, and uploads only after a sync
  without one, or when it stops. No read-only file can let that checkpoint succeed.
- **Fix:** `cutover` fails with the cause and the remedy. It does not know the threshold, so it watches the write
  lock, which behind the fence only a checkpoint that waits for `cutover`'s reader holds for long.
- **Tests:** `test_cutover_reports_a_wal_that_litestream_must_truncate` in tests/clients, which applies the remedy.
- **Cost:** `cutover` exits 0.5 s later; the import does not wait for that. It also fails if the application runs
  a blocking checkpoint just then, and misses a Litestream whose `busy-timeout` is under 200 ms.
