# Bug 188: a start could overwrite the only synced snapshot of the write-ahead log

- **Found by:** a model-run reading of the write-ahead log. It was not reproduced on separate processes.
- **Symptom:** a server is killed between writing a snapshot and syncing it. Its next process reads that snapshot from
  the page cache, and writes its own over the older file. A power loss during that write leaves neither, and the log
  counts as lost.
- **Cause:** a snapshot that was readable at the start counted as durable.
- **Fix:** a process syncs the recovered file before its first snapshot. A snapshot whose sync had failed can still be
  read from the cache and pass this sync; that takes a disk error and a power loss, and the log then counts as lost.
- **Tests:** `wal::file::tests::older_snapshot_is_not_overwritten_before_the_recovered_one_is_synced`.
- **Cost:** one more sync at each start.
