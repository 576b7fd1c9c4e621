# Page versions in the VFS, instead of a WAL

## Problem

The local file needs concurrent readers and one writer, a record of each commit's pages, a way for a standby to apply another server's commits under its readers, and a way to drop commits that never became durable.

## Options

Only the last was built. The others were rejected by reasoning, so they have no figures.

| Option | Why not |
|---|---|
| WAL mode over the `unix` VFS, capturing frames | Most of the reported corruptions in similar systems are races between capture and checkpoints. A standby would have to forge WAL frames and the shared index, and dropping a tail of commits means rewriting that index |
| WAL mode with our own shared memory | The same, with more unsafe code |
| **Rollback mode with the journal in memory, and versions kept by the volume** | Chosen |

A shared lock pins a txid. Writes collect in a map, and `SQLITE_FCNTL_COMMIT_PHASETWO` publishes them. A standby's commit and the owner's own take the same path, and run-ahead is a second implementation of the same small trait. There are no POSIX locks and no `-wal` file, and the simulation can run the real code. It passed the demo on its first run.

## Costs

- Every commit rewrites page 1, because that is how other connections learn to drop their caches.
- A transaction is held in memory, with its journal. Hence `--max-transaction-size`; a VACUUM of a larger tenant is refused.
- Each page read pays for a checksum and a bitmap lookup, about 0.2 µs on top of a 1 µs `pread`. Point reads come out ahead of stock SQLite, which takes locks, and scans behind.

## The output gate

The owner reads its newest state, submitted commits included. If each read waited for all of them, every read of a tenant with 100 writes a second would take a round trip. So a connection tracks the newest txid among the pages that it has read, and waits only for that. Page 1 counts only when more than its counters changed, unless the connection has run a pragma that could reveal them. With a 100 writes/s tenant in the mix, the median read before a fault was 3 ms.

## The disk is never waited for

At first a fetched page was written to the file before its reader woke. Fetched pages now go to a staging map that readers see at once. A new volume's files are created by its first write, and `pread` happens outside the state lock, with the snapshot checked afterwards. These were made by reasoning, after `fsync` on a busy disk was seen to take over 10 s; their separate gains were not measured.

## What went wrong

- **A torn copy gave stale rows.** A `presence` file newer than the pages and checksums beside it passed every check, as old pages match old checksums. `cp -r` of a live directory produces that. A sync count now ties the files together. The first fix counted from 0, so two runs could match; the simulation found that, and it now starts at random.
- **Fragmentation.** A fill in B-tree order writes 4 KiB at random. On ext4 with `discard`, deleting a half-filled 256 MB file took 2.7 s, against 0.6 s when complete, and one benchmark round spent 8 minutes deleting. `fallocate` did not help (4.8 s), because unwritten extents split just the same. Filling few tenants at a time would, but it is unfair to the rest. It is documented and not fixed.
