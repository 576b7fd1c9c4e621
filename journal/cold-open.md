# Opening a tenant from the bucket

## Problem

An empty server must answer a rowid read within 200 ms and an indexed read within 250 ms, at p99, on a 1 Gbit/s link, while ten tenants open each second. It did so only at 200 MB with 4 KiB pages. Median / p99 in ms:

| Template | Rowid | Indexed |
|---|---|---|
| 200 MB | 142 / 174 | 182 / 245 |
| 2 GB | 160 / 224 | 211 / 311 |
| 30 GB | 165 / 286 | 232 / 343 |
| `overflow:200MB`, maximum of 40 | 242 / 287 | 326 / 404 |
| `wide-rows:200MB`, maximum of 40 | 233 / 392 | 385 / 661 |

An indexed read is three serial round trips of 30 to 80 ms. That leaves about 30 ms for transfers, queues and CPU, and a megabyte takes 8 to 10 ms.

## The trace

One slow indexed read at 2 GB, before any change. `--log=pagefill_store::request=trace,pagefill_sqlite=trace` prints such a trace.

| From, ms | To | Requests | Bytes of each |
|---|---|---|---|
| 0 | 78 | Manifest and boot pack, twice each | 60 and 42 kB |
| 79 | 170 | 17 log slots, and the same 17 again 8 ms later | 0 |
| 81 | 136 | The index's subtree, twice | 296 kB |
| 139 | 239 | The table's subtree twice, and its part of a change file twice | 906 and 6 kB |
| 239 | 243 | Decoding and SQL | |
| 373 | 1,650 | 26 reads of the working set | about 350 kB |

**Wrong guess:** I blamed the 4 to 11 MB of an open on the boot pack and the duplicated subtrees. They were 2.6 MB here. The rest was the working set, which starts after the answer and so delays only *later* opens. Ten a second kept the link full, and the fill scheduler deliberately keeps a queue on a full link. Replies took up to 110 ms.

The descents already ran beside the log tail. The second read of the tail was a fault of the follower task, fixed in `270393b`.

## Each change by itself

Median / p99 in ms of 100 opens at 2 GB. Builds were loading the machine, so differences under 10 ms are noise.

| Build | Rowid | Indexed | MB for each open |
|---|---|---|---|
| Before | 164 / 220 | 209 / 273 | 10.8 |
| Cancel the slower copy of a large read | 170 / 267 | 206 / 270 | 9.9 |
| Slow the background during an open | 148 / 178 | 193 / 248 | 10.7 |
| Both | 145 / 181 | 188 / 243 | 9.8 |
| Both, and divided subtrees | 152 / 176 | 185 / 233 | 9.6 |

The next two rows ran with priority over the builds.

| Build | Rowid | Indexed | Requests |
|---|---|---|---|
| `303062f`, the same three changes | 144 / 168 | 172 / 213 | 67 |
| `2380550`, three copies of each serial request, and smaller changes | 137 / 161 | 162 / 203 | 72 |

### Slowing the background

`Store::reserve_link` cuts the background window to a quarter, or to 1.5 MB, for six round trips. It is the largest gain for ordinary schemas. It has to start with the manifest: a background read that is already in flight cannot be recalled, so yielding when the large read is sent is one round trip too late.

- The first version took a quarter of any window. A window still in its ramp then stayed tiny, and the working set of a 200 MB tenant took 3.5 s. Hence the floor of 1.5 MB, which builds no queue.
- The second lasted 1.5 round trips, and each descent renewed it. The first round trip of an open still met a queue, and took up to 94 ms. Worse, tenants without working sets would renew it with each miss, and hold back the very loads that end those misses. Now only an open reserves.

The cost: while opens follow each other without a gap, working sets and fills get about a quarter of the link. A single burst costs them little, since a takeover starts its working set at about the time when the reservation ends.

### Copies

Cancelling the slower copy gains no latency by itself. It saves 0.9 MB an open, and it makes further copies cheap. The copy must be cancelled when the winner's *headers* arrive. Bytes that are already in a queue cross the link anyway. It costs the loser's connection, so it applies only above 256 KiB.

The fastest of three draws has a mean of 42.5 ms, against 47 for two. `Priority::Critical` sends the manifest, the boot pack and the first descents three times, for about five more GETs. Striping a subtree over several requests would do the opposite, and wait for the slowest of them. One stream already has 80% of this link.

### Divided subtrees

See [layout.md](layout.md). For 4 KiB pages they save bytes and little time, as a second request for the interior page costs about what the shorter transfer gains. They decide the other schemas. Median / maximum of 40 to 60 opens on the loaded machine, with the two store changes in the second column too:

| Indexed read | Before | After |
|---|---|---|
| `overflow:200MB` | 326 / 404 | 188 / 240 |
| `wide-rows:200MB` | 385 / 661 | 216 / 354 |

A test that counts round trips failed on wide keys, and led to two faults:

- A changed interior page is in a change file, while the overflow pages of its unchanged keys are still in the snapshot. A descent now reads a divided page's own part from every layer. That did not fix the test.
- A request waited for the siblings of a missing page. When a page arrived just before its part, they cost two round trips through the index. Run-ahead no longer waits for siblings.

### Smaller changes

| Change | Effect |
|---|---|
| A small layer is in B-tree order if it has a page for every 8 subtrees | A leaf in an unordered layer costs a further round trip. A layer of 1,024 pages holds 2% of the pages of a 200 MB tenant, which is enough to set the p99. The rule bounds the walk by the layer's own size. Not measured alone |
| A long urgent read is decoded on four threads | From the last byte of an 830 kB subtree to the answer, 4.7 ms became 3 |
| The interior pages that a standby keeps are stored together | Meant for `wide-rows`, whose working set took over 120 requests at 200 MB. At 500 MB an open went from 102 requests to 96, with five more copies in that count |

## Results

`2380550`, `pagefill-bench cold-open` at its default rate and link, with priority over the builds on the machine. Up to nine templates ran at once, each with its own store and server. Median / p99 / maximum in ms. Requests and bytes are those of the indexed read, and include the working set.

| Template | Samples | Rowid | Indexed | Requests, MB |
|---|---|---|---|---|
| 200 MB | 200 | 134 / 162 / 171 | 162 / 200 / 209 | 61, 2.4 |
| 2 GB | 200 | 136 / 161 / 161 | 162 / 198 / 207 | 73, 10 |
| 30 GB | 140 | 143 / 170 / 171 | 178 / 217 / 221 | 116, 35 in the first run |
| `large-pages:500MB` | 200 | 137 / 160 / 163 | 160 / 200 / 208 | 61, 2.6 |
| `large-pages:2GB` | 100 | 137 / 162 / 167 | 166 / 202 / 221 | 64, 3.0 |
| `wide-rows:500MB` | 200 | 137 / 177 / 220 | 167 / 213 / 234 | 96, 7.1 |
| `wide-rows:2GB` | 50 | 144 / 211 / 211 | 176 / 226 / 226 | 202, 21 |
| `overflow:200MB` | 200 | 135 / 166 / 168 | 160 / 195 / 206 | 63, 2.9 |
| `small-pages:200MB` | 200 | 135 / 160 / 161 | 151 / 190 / 199 | 66, 5.7 |
| `without-rowid:200MB` | 100 | 136 / 161 / 165 | 160 / 199 / 199 | |
| `sparse-rowids:200MB` | 100 | 134 / 162 / 163 | 161 / 210 / 212 | |
| `text-keys:200MB` | 100 | 162 / 201 / 203 | 157 / 205 / 206 | 56, 2.6 |

- The 30 GB row is four runs of 35 opens, where the other rows have 100 on each server. Its snapshot has a version 1 summary; version 2 divides nothing at that size.
- The key read of `text-keys` goes through the primary key's index, so it is an indexed read.
- One of the two runs of `wide-rows:500MB` had a rowid p99 of 207 ms. About 1 to 2% of its reads exceed 200 ms.

## Requests of a standby

The fleet's 140 GETs for each tenant covered two opens and two working sets, and the log tail was read twice. A trace of 40 tenants of 200 MB and 1 GB on three servers now shows, for each tenant on each server, 2 GETs for the open, 17 to 26 for the log and 10 to 15 for the working set, in reads of 100 to 450 kB. The layout already allows fewer: the index and the interior pages are one range each. The scheduler divides them to pace the link. The fleet was not run again.

## What is left

- At 30 GB the trailer is 463 kB, parsing it takes 3 ms, and a table's subtree is 830 kB. Halving the subtree would add more to the trailer than it saves.
- Interpolating a rowid within a subtree needs no trailer bytes at all, and would save about 7 ms there. It would have to find frame boundaries by scanning, and does nothing for index keys. Not built.
- An outline describes the snapshot. With wide keys, updates move rows between pages, and a few percent of the searches then read a neighbouring part first.
- The summary still lists every lowest interior page, for scans, at about 7 bytes each. With wide keys that is an estimated 1.5 MB at 30 GB.
- When an interior page arrives before its part, the miss on its leaf also reads an index block that it turns out not to need.
