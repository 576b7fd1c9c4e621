# Bug 7: a server overwrote a write-ahead log that it had not read

**Found by** a model-run check of replica groups and of the cluster.

**Cases:** `tests/cases/local_disk/read_error_at_start_destroys_wal.py`, `tests/cases/local_disk/wal_disk_mounted_late_is_overwritten.py`.

**Symptom.** After one read error at a start, or a disk that was mounted after it, the only copies of acknowledged commits were gone.

**Cause.** A read error counted as an empty log, and the files were opened by path at each rotation.

**Fix.** A process writes only to files that it has read or created, by device and inode. Otherwise its writes fail with the cause, and commits go to the bucket. Exiting on a read error would turn a failed log disk into the loss of a whole server. New file names for each start would need recovery from several logs.

The first case now also starts the two wiped servers, since one log no longer decides alone (bug 6).

**Tests.** `log_with_a_read_error_is_not_overwritten` and `log_that_is_mounted_after_the_start_is_not_overwritten` in `crates/pagefill-cluster/src/wal/file.rs`.

**Cost.** Such a server's groups commit at the bucket's latency until it is restarted or the files are deleted.
