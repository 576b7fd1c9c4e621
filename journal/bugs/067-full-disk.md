# A full disk killed the server or kept a tenant closed

**Found by** a model-run check of pages and disks.

**Cases:** `tests/cases/local_disk/full_btrfs_disk_kills_server.py`, `tests/cases/local_disk/restart_on_full_disk_blocks_tenant.py`.

**Symptom.** On a full btrfs disk the server died of SIGBUS. After a restart on any full disk, a tenant that had grown answered 503.

**Cause.** The checksums were a shared mapping. A copy-on-write file system needs space for every store to it, whatever `fallocate` has reserved. An open extended that file, and failed if it could not.

**Fix.** No file is mapped: checksums are read and written with system calls, whose errors are handled. An open writes nothing, and starts empty if it cannot open the earlier files.

**Tests:** `volumes_share_a_bounded_set_of_descriptors_and_map_no_file` and `files_that_cannot_be_opened_are_discarded`, in `crates/pagefill-volume/tests/volume/`. The first used to expect one mapping for each open volume, and now expects none.

**Cost.** See [the cost of a read](003-stale-page-with-stale-checksum.md).
