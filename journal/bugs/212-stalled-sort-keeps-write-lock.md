# Bug 212: a write that waited for a stalled disk kept the write lock

- **Status:** fixed, with the limit below.
- **Found by:** a model-run check of disk faults.
- **Cases:** `stalled_sort_keeps_write_lock.py` and `stalled_transaction_end_keeps_write_lock.py` in `tests/cases/local_disk/`.
- **Symptom:** with `TMPDIR` frozen, one `CREATE INDEX` failed the tenant's other writes with `OVERLOADED` for 30 s. A `VACUUM`, a commit, a rollback or a spill to a frozen data disk did so until the disk resumed, also after `cancel`.
- **Cause:** a call on a file cannot be interrupted.
- **First fix:** another thread took the lock from a statement whose call had run for 5 s. It could not do so inside a commit or a rollback, or while the statement held its database file, as in a spill. Each further statement stalled for its own 5 s, and its error named `TMPDIR` for any disk.
- **Fix:** SQL's temporary files and spills are `BufferedFile`s. Writes collect in 1 MiB of memory, and another thread flushes them. A read uses that thread only if `RWF_NOWAIT` misses the kernel's cache. The statement stops waiting after 5 s if a writer waits for it, after 1 s if it is cancelled, and otherwise after 30 s. It then fails as on any disk error. The time counts from the start of the stall, and no call begins while an abandoned one runs. A truncation uses no disk, since SQLite truncates a journal after the commit. Files are closed in the background.
- **Not built:** a thread switch for each call, which costs several times the write of one page.
- **Tests:** `crates/pagefill-cluster/tests/stalled_temporary_file.rs`, which requires four statements and a cursor to end during the stall, and `stalled_data_disk_fails_a_spilled_transaction_and_releases_the_write_lock`.
- **Cost:** on a machine with a load of 90 on 32 cores, `count(DISTINCT)` of 100 MB, which writes pages at random, took 10.5 s of CPU against 6.6 s (means of six runs of the dev profile). `CREATE INDEX` took 1.95 s against 1.72 s (one run). Each temporary file takes up to 1 MiB of memory. A query used to outlast any stall. The CPU time of a flush is not charged to its tenant.
- **Limit:** on a file system without `RWF_NOWAIT`, such as overlayfs, a read of a temporary file has no timeout.
