# A stalled disk blocked a tenant's reads

**Found by** a model-run check of pages and disks.

**Cases:** `tests/cases/local_disk/stalled_disk_blocks_reads.py`.

**Symptom.** On a frozen file system, one commit that grew the database hung every read and write of its tenant.

**Cause.** The lock on a volume's open files was held across `fallocate` and `rename`, and every read of a page takes it.

**Fix.** That lock now covers only the exchange of a pointer, and a reader opens files without creating or extending them. Two other waits for a stalled write are bounded:

- A peer's request for pages waits 500 ms, and then gets none; the peer reads the bucket.
- A closure held the tenant's directory, so the tenant could not open on that server again. It goes on in the background after 5 s. A later volume of that directory adopts no files and writes nothing until it ends, and serves from memory as on a failed disk.

[Bug 502](502-stalled-disk-blocks-merges-and-shutdown.md) bounds the waits of merges, `POST checkpoint` and a shutdown. A disk whose reads stall, or a file system that makes a read wait for a stalled write to the same file, still blocks those reads.

**Tests:** `stalled_rename_blocks_no_read` and `stalled_write_blocks_no_peer_and_no_later_volume_of_the_directory`, in `crates/pagefill-volume/tests/volume/lost_writes.rs`.

**Cost.** None on a healthy disk.
