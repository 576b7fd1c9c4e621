# Speed and memory of import and restore

## Problem

A restore should reach 80% of the slower of link and disk, and fetch at most 1.1 times the stored bytes. Layers are in B-tree order, so an aged database arrives as scattered 4 KiB writes: a million system calls for 4 GB.

All runs use the release `pagefill import` and `restore` against `pagefill store` at its default latency, with `--client-mb-per-s` as the link, and compare the output with `cmp`. The machine has 32 shared cores (load 20 to 80) and a shared virtual disk with ext4, on which `dd` with `fsync` ranged from 247 to 791 MB/s. Differences under 10% are noise.

## Options

2 GB over a 10 Gbit/s link. The first version gave each of its 192 reads a thread to decode and write.

| Version | To ext4 | Kernel CPU | Peak memory |
|---|---|---|---|
| 192 writers | 6.3, 6.0 s | 10 to 12 s | 1,000 MB |
| 8 writers | 5.9 s | 8 s | 390 MB |
| 4 writers | 5.7, 5.3 s | 9 s | 380 MB |
| **4 writers, file allocated first** | 5.0, 4.8 s | 6 s | 350 to 400 MB |
| The same, with a sync each second | 5.4 s | 8 s | 360 MB |

Writes to one file take its lock, so the 192 threads only contended: one 4 GB run spent 55 s in the kernel.

I expected the periodic sync to hide the final one. At 1 Gbit/s it gave 9.9 s against 10.2 s, and without allocation 16.4 s. Every tree covers the whole file, so an early sync writes scattered pages.

Copying into a shared mapping from 12 threads avoids the lock. With 4 GB at a load above 100 it took 9.3 and 7.7 s against 14.8 and 11.7 s on ext4, and 5.5 against 5.6 s on tmpfs. It was not kept: resident memory becomes the size of the file, a disk error becomes SIGBUS, and it gains only where the link is faster than the disk. It is the next step if such restores matter.

Two other changes bound memory. An encoded segment kept the capacity of its buffer, and releasing it took an import from 780 MB to 600 to 660 MB. And reads are sized in stored bytes, so 1 MiB of empty pages decoded to hundreds of megabytes; a read is now decoded in parts of 4 MiB, in the fill too.

## Result

4.04 GB, stored as 2.07 GB. Each restore made 2,223 requests and fetched 1.00 times the stored bytes.

| Link | Import | Restore to ext4, sync included | Restore's peak memory | Share of the limit |
|---|---|---|---|---|
| 1 Gbit/s | 17.5 s | 20.1, 19.9, 19.9 s | 137 MB | 83% of the link |
| 10 Gbit/s | 4.9 s | 7.0, 7.5, 8.0 s | 384 MB | 64 to 73% of the best `dd` (5.1 s, direct I/O); about twice as fast as the usual one (14 to 16 s) |

At 1 Gbit/s the download keeps the link full, and the final sync is the other 3 s. At 10 Gbit/s the target is met only against the disk's usual speed; to tmpfs a restore takes 5.1 s against 3.0 s for `dd`. 30 GB was not run.

## Small tenants

Allocating the file came before the first read, and takes about 0.4 s for 1 GB on tmpfs. It now runs while the index and the first frames are in flight. A restore of 1 GB at 1 Gbit/s went from 80 to 84% of the link to 93%, in three runs each (`pagefill-bench fill`).

At 10 Gbit/s to tmpfs, a 1 GB restore wrote 520 MB/s and a fill 300 MB/s, against 1,050 MB/s for `dd`. Both **miss** the target, and neither was profiled. Where the disk is the limit, the writes and the final sync are still serial. They could overlap only if reads were ordered by page number across all trees, so that finished regions could be written back. That was not built.
