# Bug 379: a small upload took unlimited memory, disk or time

- **Status:** fixed.
- **Found by:** a model-run check of tokens and bad input.
- **Case:** `tests/cases/overload/upload_exceeds_temporary_size.py`, `tests/cases/overload/upload_exhausts_memory.py`.
- **Symptom:** a file of 8 KiB took 3 GiB in 10 s, also after its client had left. Another filled `TMPDIR`. Four that never ended blocked all downloads.
- **Cause:** the checks of an uploaded file had no limit and no deadline.
- **Fix:**
  - Time: the checks get `--statement-timeout` and 2 s for each MiB. After that, or after a disconnect, the progress handler interrupts them, every allocation of SQLite's on their thread fails, and their child is killed. The allocator reaches the compiler and the checks' own in-memory connections, which no progress handler does. The checks use the servers' string functions, which can be interrupted. Downloads have their own permits.
  - Memory: all checks share one tenant's part of SQLite's heap, the child has a heap of 512 MiB, and `import` that of a default server. Programs are compared by a hash, and findings are examined as they arrive.
  - Disk: the journal, the log, the sorts and the growth of the file count toward the transfers' share of bug 380. The sorts used to be charged to the thread's previous tenant.
- **Not chosen:** one child for all checks, with resource limits. The checksums that verify the file are in the server's memory.
- **Test:** `checks_of_an_upload_have_limits_on_time_disk_and_memory` in `crates/pagefill/tests/cli/provisioning.rs`.
- **Limits:** `import --store` has no timeout.
