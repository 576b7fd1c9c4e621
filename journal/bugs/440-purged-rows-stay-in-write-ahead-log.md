# Bug 440: purged rows stayed in the write-ahead logs

- **Status:** fixed.
- **Found by:** a model-run check of tokens and tenant separation.
- **Case:** `tests/cases/administration/purged_rows_stay_in_write_ahead_log.py`.
- **Symptom:** after `purge` of a `replicated` tenant, its recent commits were readable in its group's write-ahead logs.
- **Cause:** all tenants of a server share two files. Shipped entries stayed until later batches overwrote them.
- **Fix:** a server whose log has held the tenant releases its entries, writes a snapshot, and then writes zeros over all older batches, 1 MiB between two batches. The snapshot makes those free, so a crash at any step loses nothing. A server also does that a minute after its start and every hour, for the purges that it misses. At most one erasure begins in a second.
- **Not built:** truncating the files. It would lose their reserved space, and each later sync would have to extend the file.
- **Test:** `erasure_removes_all_earlier_batches_and_no_later_one`, which recovers the log after each step.
- **Cost:** an erasure writes what the log has written since the last one, up to `--wal-size`. Meanwhile a commit can wait for the write and sync of 1 MiB.
