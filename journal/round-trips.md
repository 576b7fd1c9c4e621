# Cutting round trips to the dependency depth

## Problem

At 30 to 80 ms a request, 200 ms buys three serial round trips at most. A naive failover takes many more: find the route, read the manifest, read the log, fence, read each index, and then one for each level of each tree.

## The trace of a first query

From the server's own request log, for a cold indexed read on a standby, in ms:

| Step | Time | Serial round trips |
|---|---|---|
| The router notices silence | 8 to 14 | 0 |
| Log probe and manifest check, beside run-ahead and the index leaf | 45 to 80 | 1 |
| The table leaf | 30 to 80 | 1 |
| Run-ahead, twice | 0.2 | 0 |
| Opening a connection, and SQL | 0.5 to 2 | 0 |

From the bucket alone, one open of a 30 GB tenant on an idle 1 Gbit/s link took 137 to 152 ms by rowid and 165 to 169 by index, in 9 logged requests. Round 1 is the manifest and boot pack. Round 2 is the log tail, beside the first subtree. Round 3 is the second subtree.

Two ideas carry this. A read needs no ownership, so fencing is off its path. And a volume may be behind the log: run-ahead on the stale state fetches the right pages anyway, so no page waits for the log.

## Each mechanism by itself

`e52382e` on a quiet 32-core machine, three alternating runs pooled, one mechanism off at a time with `--disable`. Median / maximum in ms, from the kill of a server with 71 tenants. Three scenarios shared the machine.

| Off | Cold indexed read (213) | List (53) | Join (53) | Write (53) | Store requests for each first read |
|---|---|---|---|---|---|
| Nothing | 120 / 197 | 169 / 228 | 269 / 331 | 235 / 308 | 21 |
| Duplicates | 142 / 206 | | | | 12 |
| Run-ahead | 173 / 229 | 1,114 / 1,200 | 3,353 / 3,644 | 420 / 1,530 | 22 |
| Standby | 333 / 2,181 | | | | 230 |
| Scheduler | 122 / 182; in two runs later reads then took 5 s, and 383 of 2,939 failed | | | | 21 |

With a long-tailed store, duplicates matter far more: p99 is 172 ms with them and 1,041 without. Run-ahead costs hot reads about 5 ms in that burst (81 against 76), as the other tenants' lists and joins then compete for the CPU. Without a standby, 71 cold opens at once hit the hottest tenant's prefix limit; part of that was a routing fault fixed later (`rack-loss.md`).

## Run-ahead against index-driven prefetch

The simpler design, on a miss of a table leaf, fetches the rows of the 64 neighbouring entries of the last index leaf. It is `46d172d`, removed in `19bd6a2`. Serial waits with interior pages local, from `cargo test -p pagefill-sqlite --test run_ahead -- --nocapture`:

| Request | Neither | Index-driven | Run-ahead |
|---|---|---|---|
| List of 20, either direction, dense or sparse rowids | 21 | 2 | 2 |
| Join of 20 x 3 | 61 | 23 | 3 |
| Two independent statements | 2 | 2 | 1 |
| Update with two indexes | 4 | 4 | 1 |
| A row with a 30 kB overflow chain | 4 | 4 | 2 |

Details that run-ahead needed:

- A placeholder table leaf holds every rowid of its parent's range. Where that range is too wide, as with random 63-bit rowids, it holds the rowids seen in recent index pages instead.
- A record with no columns is corrupt to SQLite, so each row is one NULL. Placeholders fill half a page, so that an insert does not split them.
- Its budget was wall-clock time at first. That shrinks exactly when the CPU is busiest, so it now counts steps.
- Writers run ahead before they take the write lock. Otherwise a hot tenant's cold writes would queue for a round trip each.

## Smaller changes, in order

| Change | Why | Effect |
|---|---|---|
| The working set loads even with the fill paused; descents share 12 MB on a server | A cold read without interior pages fetched 1.4 MB, and 100 a second saturated a link until commits timed out | A miss is 0.02 MB |
| Scan window capped at 24 MB, from 128 | It ran far past the end of a range | 1.8x the stored bytes fell to 1.15x; 625 ms became about 700 on another machine |
| Bulk gap 64 KiB, from 256 | 5,000 index-driven rows fetched 444 MB | 93 MB in 3,000 requests |
| The owner sends hot pages itself | I blamed a request storm on standbys fetching hot pages one by one | **Wrong guess**: the storm stayed. Kept, as it saves a GET for each hot page |
| Pings on their own thread | The real cause; see `leases-and-detection.md` | 29,000 GETs became 11,000 |
| No immediate duplicates in rounds of more than 6 | The slowest of 20 is 78 ms without them and 72 with | With the above, 110 requests for each mixed first request became 50, and the join's median 371 ms became 258 |
| Suspicion after 8 ms, from 17; siblings of index leaves | Crashes are silent; ranges cross leaves | With the rest, the cold read's median went from 128 to 120 ms |
| Reading around unforeseen misses | `integrity_check` walks leaves backwards, and is not run ahead | 757 waits became 4 |

## The tail of lists, joins and writes

At `779834d` a cold list took 169 / 214 ms, a join 269 / 308 and a write 230 / 259, where their round trips explain about 140, 230 and 190. **Wrong guess:** a hidden third round. Of 300 cold lists and 300 writes on the default schema, every one waited exactly twice. The time was in the process and in the stand-in. `pagefill_sqlite=trace,pagefill_store::request=trace` logs each pass and store call, and gave these timelines.

| Where the time went | Evidence | Remedy |
|---|---|---|
| The first pass of run-ahead took up to 32 ms, and the second 0.1 | A quarter of all CPU in the first 60 ms was futex calls under `pthread_mutex_lock`. SQLite takes one global mutex for each allocation in order to enforce its heap limit, and a dozen threads were parsing schemas | An allocator with an atomic counter (`4252536`). The passes' p90 fell from 11 to 14 ms to 0.9, and their p99 from 28 to 51 ms to 2.8 |
| Rounds of 20 took 100 to 130 ms | Linux waits for an RCU grace period whenever a multi-threaded process outgrows its descriptor table: 21 to 36 ms at 256, 512, 1,024 and 2,048 descriptors. A burst of store connections crosses those | The table is grown before any thread starts (`2cf7bf6`) |
| They still took 90 to 120 ms, on every server alike | tmpfs rejects `RWF_NOWAIT`, so the stand-in queued every read for a blocking thread. With 70 lists at once, its mean latency was 78 ms on tmpfs and 65 on ext4, and the list's median 191 and 155 | Keep the stand-in's directory on ext4, or serve small reads inline (64 and 159 ms) |

Fewer worker threads (3, from 16) and an allocator that neither purges nor uses huge pages changed nothing.

Half an hour went into a regression that did not exist: the join's median wandered between 275 and 1,300 ms, for old and new builds alike. Builds in the idle scheduling class do not yield to a process of another autogroup.

### Each change by itself

These come from a throwaway harness without a cluster: one query on each of 500 to 1,000 new standbys of the aged 200 MB template, against the stand-in, with duplicate budgets and the prefix limit lifted because one tenant stood for many. The figures are the time for the pages only, as p50 / p99 in ms, then store requests and kB for each query.

| Design | List | Join | Write |
|---|---|---|---|
| Rounds as barriers, siblings awaited (as in `779834d`) | 132 / 162; 22, 192 | 225 / 257; 62, 539 | 127 / 157; 8.6, 103 |
| Siblings separate | | 221 / 254; 63, 541 | |
| Dataflow | | 215 / 255; 74, 640 | |
| Both (`0dd41b3`) | 131 / 161; 22, 192 | 216 / 254; 75, 645 | 114 / 149; 15, 171 |
| Both, and three copies of small urgent reads (`1f4557a`) | 126 / 154; 24, 205 | 210 / 241; 87, 756 | 104 / 137; 22, 256 |
| Both, and duplicates in wide rounds too (not kept) | 123 / 156; 42, 359 | 199 / 237; 123, 1,056 | 114 / 146; 15, 173 |
| Long-tailed store: barriers | | 281 / 446; 63, 548 | 132 / 229; 8.7, 104 |
| Long-tailed store: siblings separate | | 283 / 420; 64, 552 | 116 / 152; 15, 171 |
| Long-tailed store: dataflow | | 242 / 352; 79, 681 | 131 / 225; 8.8, 105 |
| Long-tailed store: both | | 244 / 330; 79, 683 | 116 / 155; 15, 171 |

- **Siblings separate.** A write's second round is 4 leaves and their 8 siblings. That counted as a round of more than 6 and lost its duplicates, and the write waited for siblings that it seldom needs. Each leaf is now fetched with its own siblings, and only the leaf is awaited.
- **Dataflow.** A pass runs 4 ms after some missed page arrives, and starts the reads that it newly finds. On the uniform profile the slowest of 20 chains is little better than the sum of two maxima, so it gains 10 ms at the median and nothing at p99. On a long tail it gains about 40 and 90. Its extra requests are duplicates, since the later batches are small.
- **Three copies** gain 8 / 6 ms on an indexed read, for 6 requests in place of 4. I first rejected them, and then the write's p99 in the cluster stayed at the target. They apply to reads of up to 64 KiB, and only to a quiet tenant's first 16.
- **Duplicates in wide rounds** double the requests of a list for 5 ms at p99. In a failover the burst itself is the larger cost, so they stay off.
- The first live connection now opens while the request waits for the store. That was not measured alone; an open costs about 0.5 ms with this schema.

### Full-text lookups

An FTS5 lookup reads the structure record, and then for each of about 20 segments a leaf of `%_idx` and a page in `%_data`. It reported corruption at the first placeholder, whose blob was NULL, so each pass found one segment.

| Design, with nothing hot | p50 / p99 | Requests, kB |
|---|---|---|
| NULL placeholders | 1,234 / 1,541 | 56, 620 |
| Placeholders copy a true row | 389 / 559 | 35, 481 |
| And dataflow, with siblings separate | 350 / 501 | 40, 461 |
| And the standby holds the smallest trees (`c91ead5`) | 253 / 344 | 23, 236 |
| The same after one earlier lookup of another key | 135 / 233 | 12, 122 |

- In a table whose rows are only blobs and NULLs, a placeholder repeats the longest row of the leaf that the pass read last. To FTS5 that is a valid page without the term, so it goes on to the next segment. Nothing here knows FTS5's format. A hand-made empty FTS5 page would need no earlier leaf and so save a round when nothing is hot, but would serve that one module only.
- A 4,050-byte row fits once, so the placeholder must guess the rowid. The parent's divider is nearly always right. Taking the shortest of several samples, to fit more rowids, left 29 lookups of 300 with a third round against 36, and was dropped.
- A placeholder for `%_idx` names a wrong page, which ends the pass. That tree is 0.08% of the file, so a snapshot now marks the smallest trees, up to 0.2% of its pages, as part of what a standby keeps. Fetching a small tree whole on its first miss would not have saved the round.
- A bug on the way: the last leaf has no divider, and its placeholder held the maximal rowid, which derails an insert during run-ahead.

### In the cluster

`failover --kinds hot-read,cold-list,cold-join,cold-write`, as median / maximum in ms. The machine was building and running other work throughout, and the stand-in was patched to serve small reads from tmpfs inline. These samples are too few for a p99, and the rounds differ by more than the builds do.

| Build, templates, samples of each kind | Hot read | List | Join | Write | Store requests and MB for each first request |
|---|---|---|---|---|---|
| Two copies, default, 210 | 76 / 213 | 161 / 220 | 243 / 315 | 208 / 293 | 48, 0.30 |
| Three copies, default, 160 | 76 / 126 | 168 / 237 | 251 / 296 | 211 / 273 | 59, 0.36 |
| Three copies of log and manifest reads only (`41572f8`), 200 MB, 71 | 68 / 105 | 159 / 205 | 243 / 297 | 204 / 279 | 52, 0.31 |
| Three copies, 200 MB, 71, alternating with the row above | 65 / 100 | 155 / 192 | 240 / 274 | 199 / 241 | 58, 0.37 |

A cold indexed read with two copies, 142 samples of each schema at 200 MB. The overflow figure rests on the index's overflow entries ([cold-open.md](cold-open.md)).

| Schema | Median / maximum | Schema | Median / maximum |
|---|---|---|---|
| `text-keys` | 117 / 171 | `large-pages` | 121 / 222 |
| `sparse-rowids` | 117 / 159 | `wide-rows` | 127 / 189 |
| `without-rowid` | 123 / 169 | `overflow` | 116 / 171 |
| `small-pages` | 117 / 166 | `fts5` | 146 / 308 |

## What is left

- A hot read is detection, one round trip and the CPU of 70 simultaneous requests. Its floor is about 85 ms, so a 100 ms target has little room.
- A cold update is three round trips, and the last cannot be duplicated usefully (`commit-latency.md`).
- A cold open moves 3 to 5 MB. Ten a second nearly fill a 1 Gbit/s link, and then miss the target. Smaller subtrees would trade that for a larger boot pack.
- A full-text lookup misses 200 ms in its tail. It is two rounds when the structure record and one segment page are hot, three when a placeholder lacks the rowid, and four when the tenant has run no lookup lately. Its 10 to 15 reads also make the largest burst of any indexed read.
- The schema kept out of tuning missed the target, and showed a real fault: its wide `WITHOUT ROWID` rows make 7% of the pages interior, and its standby held them all, against a budget of 2%. Leaving out the interior pages with the smallest subtrees brought it to 1.5% with the same latency (148 / 234 ms before, 153 / 239 after). That schema is no longer held out.

## Memory

With 70 owned and 70 standby tenants of 30 GB, the peak was 1,588 MiB. I blamed the mapped checksum files; unmapping them during a fill gave 1,355. The larger cause was that each of 140 volumes held up to 48 partly received reads, which the fair queue interleaved. One limit for the server gave 802.

It later rose to 1,011 MiB. That run was not repeated; these are `pagefill-bench memory --templates 4GB --fork`, with 140 volumes on each of two servers.

| Servers' disks | Peak of each server on `9ebe8db`, MiB | On `4071645` |
|---|---|---|
| ext4, one run | 1,135 and 1,178, with up to 482 of mapped files | 794 and 797, with up to 52 |
| tmpfs, two runs | 599 to 784 | 712 to 781 |

**Checksums** are 4 bytes a page, and a standby's interior pages touch nearly all of their file. They were unmapped only within a later write or after a sync, so each volume's last writes stayed mapped while a busy disk delayed its sync. They are now unmapped 200 ms after a write. On tmpfs a sync is immediate and the change gains nothing at this size, so it may not explain the 1,011 MiB, which were measured there. Reads alone still map up to 30 MB for a 30 GB tenant until its next write; that was not measured.

**The heap** holds about 1.2 MB for each volume of 4 GB, by `heaptrack` with 30 volumes: 0.6 of divisions and the rest of the decoded summary, 0.4 of trailers, 0.13 of subtree extents and 0.03 of page bitmaps. That is about 165 MiB for 140. Trailers and divisions do not grow in proportion to the size (`cold-open.md`). The extents and bitmaps do, which extrapolates to about 170 MiB at 30 GB. SQLite's connections held another 0.8 MB a volume.

**The allocator** keeps freed memory for 1 s. `MIMALLOC_PURGE_DELAY=10` lowered the peak on ext4 to 580 and 627 MiB, but cold reads under the fill took 205 / 531 ms against 171 / 468, in one run each. The default stays.
