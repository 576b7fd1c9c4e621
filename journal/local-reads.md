# Verified local reads

## Problem

Reads of a complete tenant should run at 0.9 times stock SQLite's speed, and every page is checked against a checksum. Ranges and scans ran at 0.7 to 0.87.

All figures are from `read_speed` on an aged 200 MB file, on a machine with a load average of 12 to 60. Its five long rounds gave ratios from 0.65 to 0.85 in one run, so it now alternates 41 short ones.

A page cost 2 to 3 µs on both sides, mostly the kernel's cache misses in finding and copying it. The VFS added 11%:

| Part | Share of the time |
|---|---|
| CRC-32C, already with AVX-512 | 5% |
| The cache miss on the page's checksum entry, and its lock | 2.5% |
| The file's mutex and two acquisitions of the state lock | 3% |
| Hot-set inserts, in ranges only | about 1% |

## Options

A C loop read the table's leaves in key order into a 2 MB ring, as SQLite does. Nanoseconds a page, each against `pread` in the same run:

| Option | tmpfs | ext4 | Kept |
|---|---|---|---|
| Raw system call, `O_NOATIME` | 1,229 / 1,231 | 1,402 / 1,524 | Yes |
| The same, and a prefetch of the destination | 1,164 / 1,231 | 1,404 / 1,524 | Yes |
| Read-ahead of 8 pages | 1,521 / 1,376 | 1,996 / 1,833 | No |
| Read-ahead of 32 pages | 1,590 / 1,376 | 2,073 / 1,833 | No |
| One call for each run of adjacent leaves, with perfect knowledge | 1,289 / 1,376 | 1,590 / 1,833 | No |
| `process_vm_readv` of 16 pages from a mapping | 1,625 / 1,376 | 2,077 / 1,833 | No |
| A mapping that is dropped every 32 MB | 1,666 / 1,231 | 1,352 / 1,524 | No |
| A permanent mapping | 675 / 1,231 | 881 / 1,524 | No |

I expected read-ahead to win. But only 38% of an aged table's leaves follow their predecessor in the file, so a window copies other trees' pages, and the copy is the cost. Exact runs gain 5 to 8% over the raw call and need the parent's child list.

Only a permanent mapping gains much. It turns a disk error into SIGBUS for all tenants of a server, and its page tables take 2 MB for each GB read. A scan-resistant cache through `xFetch` was not built: stock SQLite with a cache of 20 pages, which bounds its gain, scans only 6% faster.

## Result

Range and scan, over stock SQLite's speed; run side by side, quartiles about 0.03 either way.

| Version | tmpfs | ext4 |
|---|---|---|
| Before | 0.85, 0.85 | 0.83, 0.86 |
| Raw call, `O_NOATIME`, the entry loaded before the CRC | 0.89, 0.92 | 0.87, 0.89 |
| And a prefetch of the entry | 0.88, 0.89 | 0.89, 0.94 |
| And of the destination (kept) | 0.92, 0.94 | 0.89, 0.89 |

Point reads are at 1.2. The last two rows differ by no more than the noise. A later run on tmpfs, at a load average of 13, gave 0.87 and 0.90, so ranges **miss** the target and scans have no margin.

On a quiet machine and a 200 MB file, `3027d25` gave 1.12x for point reads, 0.81x for ranges and 0.80x for scans. The figures above came from a busy machine and flatter the result; the target is still missed.
