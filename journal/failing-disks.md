# A failed, full or stalled disk

## Problem

The base of a volume moved only when a checkpoint's write succeeded. So on a failing disk:

- A follower kept every commit in memory, since nothing can refuse another server's commits.
- Misses failed once 128 MiB was staged, as staging began with a flush.
- A tail of more than 16 MiB needed a scratch file, and its compaction stopped for good.
- `ENOSPC` from a sync left pages marked present. With both the page and its checksum dropped, a read returned the older version.

Each limit was for one volume, so none bounded a server. Our one test of a full disk wrote 50 kB on one server, and no test failed a sync. The volume's tests now interpose `pwrite` and `fdatasync`; the tests of the sync and of followers failed before the change.

## Options

| Option | Verdict |
|---|---|
| Close a follower that exceeds a limit | It reopens and grows again, and the tenant has no standby meanwhile. Not built |
| Reset its base, as when it has fallen behind | That changes the generation, which ends an owner's right to write. Not built |
| **Move the base without the file** (`5ef7270`) | Chosen |

A durable page is in the bucket, so the local copy is only a cache. A failed checkpoint marks its pages absent and stages them, and staged pages are evicted oldest first from one budget for the server. The same step serves owners, which go on taking writes. A stalled write holds the file's lock, so after 3 s over budget the step runs without it; the late write is harmless, as its pages are no longer present.

Limits on commits in memory apply to volumes that hold at least the mean. Otherwise one tenant's long reader would expire the readers of all.

A failed sync now drops the pages written since the last sync, whatever the error. Before, `EIO` dropped all pages, which on a full disk would mean fetching a whole tenant again.

## The tail

| Option | Verdict |
|---|---|
| A larger scratch in memory | The next larger commit stops it again. Not built |
| Merge in windows of page numbers | Reads the input once for each window, and loses the B-tree order. Not built |
| **A large commit layer enters the manifest unchanged**, and the rest merge in groups of 16 MiB (`566885b`) | Chosen |

I first reused every commit layer with segments. The cold-open tests then took three round trips in place of two, because such a layer did not keep the anchors of the layers below it. Now it does, and only layers over 16 MiB are reused. A reused layer is never put back once another covers it: its segments may have been collected.

## Eviction

Below half of the disk's reserve, the largest volumes give up pages outside their working sets until three quarters of the reserve is free. A fill needs all of it, so the two do not alternate.

One run on a tmpfs of 120 MiB with a tenant of 200 MB: four full scans gave the right sums, a commit of 20 MB and 300 updates succeeded, the tail was compacted, and `quick_check` passed. The server evicted 49,536 pages, and its anonymous memory stayed under 320 MB.

## Many small tenants

An open volume held two descriptors, a mapping and 64 KiB of checksums for good. Becoming complete took four syncs, each on a thread of the pool that queries use.

| Resource | Now |
|---|---|
| Descriptors and mappings | 1,024 volumes keep theirs, chosen by the clock algorithm |
| Checksums | 4 KiB at least |
| Syncs | One for a database of up to 64 KiB, which keeps no presence file; otherwise three |
| Threads | 16 for writes and 16 for syncs |

In a burst of opens, with files for about 1,500 volumes on each, servers had 1,900 to 2,900 descriptors, sockets included. One `syncfs` for all tenants was not tried: it would wait for every fill, and one error would drop the unsynced pages of all.

## Memory of index downloads

A test of memory began to fail by a step of 130 MB. I blamed the decoding of zero-filled pages, and smaller parts changed nothing. Page faults showed HTTP buffers: the store's pause of background work had released 15 tenants' index downloads at once. A limit of 16 MiB in flight changed nothing either; with 8 MiB in reads of 256 KiB the step is 65 MB.

## Resulting limits

On a nearly full disk, small merges continue, but layers accumulate until the disk has space. Eviction takes pages that were not used recently, and the tenant becomes incomplete. While disk writes fail or stall, a quarter of `--page-memory` is the page cache.

With the `discard` mount option, deleting a half-filled file takes about 10 s for each gigabyte, because it has many extents.
