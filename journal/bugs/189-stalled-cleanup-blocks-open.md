# Bug 189: the cleanup of a stalled disk keeps a tenant from opening

- **Found by:** a model-run check of disks.
- **Symptom:** a restarted server still had the directory of an idle tenant, and its file system was frozen when the cleanup ran. That tenant's requests got no response until the disk resumed.
- **Cause:** `delete_unused_directories` held the directory's lock across `remove_dir_all`, and an open waits for that lock. The fix of bug 66 had bounded only a volume's closure.
- **Fix:** both use `BackgroundLimits::run_closure`. The lock is released after 5 s, and a later volume of the directory uses no file until the work ends. The cleanup waits for that end without the lock, so it stalls only one thread. The work is registered before it starts, so a caller that is cancelled within the 5 s cannot leave it unknown to the next volume; that part has no test of its own.
- **Test:** `tenant_opens_while_the_deletion_of_its_unused_directory_stalls` in `crates/pagefill-cluster/tests/disk_faults.rs`.
- **Case:** `tests/cases/local_disk/stalled_cleanup_blocks_open.py`. Its `--timer` form was not run on the fix.
- **Cost:** a tenant that opens while a deletion of over 5 s goes on is served as on a failed disk until that ends.
