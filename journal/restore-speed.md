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

At 10 Gbit/s to tmpfs, a 1 GB restore wrote 520 MB/s and a fill 300 MB/s, against 1,050 MB/s for `dd`. Both **miss** the target, and neither was profiled. Where the disk is the limit, the writes and the final sync are still serial. They could overlap only if reads were ordered by page number across all trees, so that finished regions could be written back.

## Writeback during the download

4.04 GB of `orders` at 10 Gbit/s to ext4, with the store on tmpfs. The store and the restore share 10 cores, and other benchmarks use the other 22.

`perf` showed two serial steps. A million writes of 4 KiB each allocate a page of the page cache under the file's lock, for about 5 s; the other three writers spin on that lock, for 48% of all CPU time. The final sync then takes 2.6 s. `pagefill verify`, which downloads and decodes but writes nothing, takes 3.1 s.

The page index gives a lower bound on the page numbers of each read. Sorted by it, the first quarter of the snapshot's reads start in the first 8% of the file, and the rest advance through it. Everything below the lowest pending read is final.

| Version | Seconds | Kernel CPU, s |
|---|---|---|
| Storage order | 7.5, 8.7, 12.4 | 14 to 29 |
| Sorted reads | 8.9 | 19 |
| Sorted, and `POSIX_FADV_DONTNEED` on finished regions | 5.7, 6.1, 5.9 | 18 to 19 |
| Sorted, and `sync_file_range` | 5.9, 5.1 | 15 to 16 |
| **The same, with a mutex around the writes** (`f81b592`) | 5.6, 5.3 | 7 to 8 |
| The same, with 8 threads that call `POSIX_FADV_WILLNEED` before they take the mutex | 4.9, 5.3 | 12 to 13 |
| The same, with 5 threads, and 2 more that populate the whole file's page cache | 4.6, 4.8 | 10 to 11 |
| `dd` of the same file, with direct I/O and `fsync` | 3.2, 3.6 | |

Populating the page cache was not kept. It gains about a tenth for half again the kernel CPU, and cannot work ahead for a file larger than memory.

Old and new alternately, in seconds. The host was busier than above, and every restored file was identical.

| Series | `9ebe8db` | `4071645` | `dd`, direct | `dd`, buffered | New, as a share of direct `dd` |
|---|---|---|---|---|---|
| `pagefill restore` | 10.1, 15.5, 24.0 | 6.9, 16.9, 11.9 | 4.5, 3.9, 6.3 | 18.6, 22.0, 9.1 | 65, 23, 53% |
| `pagefill-bench fill --client-mb-per-s 1250 --templates 4GB --samples 1` | 13.1, 11.2, 9.9 | 7.0, 7.4, 10.7 | 6.1, 5.4, 4.7 | 23.3, 18.5, 17.2 | 88, 73, 44% |
| `pagefill restore`, at a lower load | 10.6, 10.5, 10.3 | 6.6, 7.3, 7.2 | 4.6, 5.1, 5.6 | | 70, 69, 78% |
| To tmpfs | 5.8, 5.8, 6.2, 6.0 | 5.9, 5.9, 5.6, 5.6 | | 4.9 | |
| At 1 Gbit/s, where the link needs 16.8 s | 21.8 | 17.3 | | | |

The target is still **missed** against direct I/O. What remains is the page cache's cost for each 4 KiB page. Avoiding it takes large writes, so the pages of randomly keyed trees would have to wait in memory or in a second file until their region is complete. That was not built.

The fill of the same tenant took 17.9, 18.9 and 22.4 s to ext4 (180 to 226 MB/s; 19.0, 25.1 and 18.5 s before), and 9.2 s to tmpfs in one run. It **misses** the target at 10 Gbit/s, still reads in storage order, and was not profiled.
