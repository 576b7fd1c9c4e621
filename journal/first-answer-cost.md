# The bytes, rounds and CPU of a first answer

## Problem

On real machines, egress bound a rack loss: with 0.7 MB/s for each lost tenant, every 7 kB of a first answer cost 10 ms. A cold indexed read needs two pages and read 21 kB before hedging. Counting every read on ten schemas, by the method of [lookup-hints.md](lookup-hints.md), also found several requests that were far from their dependency depth. Earlier checks had counted waits on one schema, and never bytes on a standby.

## Frame size

`orders`, with hints. `d29abb9` is the last commit with 16 KiB, and `6659255` has 4.

| Frame | Indexed read, kB | List | Join | Snapshot, MB | Compression of 6.6 MB of English text |
|---|---|---|---|---|---|
| 16 KiB | 17 | 174 | 477 | 107.1 | 2.71 |
| 8 KiB | 9 | 89 | 253 | 108.7 | 2.57 |
| **4 KiB** | 5 | 46 | 142 | 112.3 | 2.45 |

So a miss is a quarter of the bytes, and every snapshot, fill and scan 5 to 11% more. A restore of 200 MB takes 0.47 to 0.50 s of user CPU against 0.32 to 0.35, in four alternating runs on a busy machine, and an import 2.2 against 0.9 with the hints. A fill runs in spare bandwidth and a first answer does not, so the small frames stay.

## Other changes

| Cause | Change | Effect |
|---|---|---|
| Every missing overflow page read 64 KiB ahead | The cell gives the chain's length | `wide-rows`: 77 kB became 29 for a read by key. With reads joined across 8 KiB and not 32, a list's 1,527 became 633 |
| An update reads the last leaf of an index on time | A standby keeps three leaves at each end of every tree | One read fewer in 5 |
| A placeholder over sparse rowids took them from the last four index pages, which a join's inner loop had displaced | The last two leaves of each tree | The join's 18.4 rounds became 3 |
| SQLite searches a whole index on an expression or virtual column when it does not find the entry to delete, and a placeholder never has it | Run-ahead recognizes that search, and answers it without recording misses | `orm`: an update's 623 kB became 73. Two updates in one request went from 2.1 rounds to 2.9, until row hints |
| A row of NULLs fails an update's condition, so its triggers ran a round later | In a database with triggers, a write's placeholder repeats a true row | `fts5`: 2.6 rounds became 1.7. Tried on every schema, it gained nothing elsewhere and added 1 to 2 reads |
| A full-text index writes at the commit, which run-ahead never reaches | Run-ahead ends with a savepoint, which flushes too | A merge of 13 segments: 6 waits became 2. A second write: 333 kB became 33. A first write did not change, so I had dropped this once |
| A join ran 12 or 13 passes of about 2.3 ms | Arrivals share a pass for 12 ms, from 4, and a leaf's hints are followed once | 8 passes of 1.7 ms on `text-keys`, at the same 161 ms |
| Interior pages took three quarters of a `wide-rows` standby, and a tenth of its hot reads missed | The hot set may displace the roots of small subtrees | By calculation, several times its 128 pages. Not measured alone |
| The hot set sees no hit in SQLite's cache, so the hottest pages could age out | A connection's cache lasts 5 s | Found by reading; not measured |
| The standby fetched the old version of a hot page that a commit was about to bring | The owner reports it after its checkpoint | 323 reads for 400 updates before; the test has none |

## Totals

Rounds / reads / kB at `d29abb9`, and then at `6c30f78`.

| Schema | Indexed read | List | Join | Update |
|---|---|---|---|---|
| `orders` | 2 / 2 / 21; 1 / 2 / 5 | 2 / 21 / 177; 1 / 21 / 46 | 3 / 61 / 524; 2 / 61 / 138 | 2 / 5 / 57; 1.2 / 4 / 14 |
| `text-keys` | 2 / 2 / 23; 1 / 2 / 5 | 2 / 21 / 182; 1 / 21 / 47 | 4 / 58 / 511; 2 / 60 / 124 | 3 / 6 / 71; 1 / 5 / 16 |
| `sparse-rowids` | 2 / 2 / 23; 1 / 2 / 5 | 2 / 21 / 184; 1 / 21 / 48 | 18 / 58 / 615; 2 / 60 / 142 | 2 / 5 / 78; 1 / 4 / 15 |
| `without-rowid` | 1.9 / 2 / 28; 1 / 3 / 7 | 2 / 20 / 417; 1 / 41 / 128 | 3 / 40 / 640; 2 / 60 / 245 | 1.9 / 5 / 71; 1.9 / 4 / 45 |
| `overflow` | 2 / 3 / 46; 1 / 3 / 25 | 1 / 39 / 575; 1 / 39 / 346 | 2 / 60 / 909; 2 / 62 / 527 | 1 / 2 / 69; 1 / 2 / 56 |
| `small-pages` | 2 / 2 / 16; 1 / 2 / 4 | 2 / 23 / 163; 1 / 23 / 45 | 3 / 63 / 453; 3 / 63 / 140 | 2 / 5 / 40; 2 / 4 / 12 |
| `large-pages` | 2 / 2 / 72; 1 / 2 / 34 | 2 / 21 / 409; 1 / 21 / 377 | 3 / 61 / 1,664; 2 / 61 / 1,062 | 2 / 5 / 270; 1 / 4 / 100 |
| `wide-rows` | 2 / 4 / 102; 1.6 / 4 / 16 | 2 / 41 / 1,527; 2 / 69 / 239 | 3 / 58 / 1,889; 2 / 89 / 503 | 2 / 7 / 203; 1.5 / 5 / 57 |
| `orm` | 2 / 2 / 27; 1 / 2 / 14 | 2 / 21 / 143; 1 / 21 / 128 | 3 / 61 / 464; 2 / 61 / 314 | 3.1 / 6 / 677; 2 / 5 / 53 |
| `fts5`, after one other lookup | 2.2 / 8 / 76; 1.9 / 10 / 23 | 3 / 32 / 288; 2.1 / 31 / 93 | 4 / 72 / 643; 3.1 / 71 / 255 | 2.8 / 7 / 86; 1.6 / 8 / 49 |

## Long overflow chains

A blob of 5 MB in reused free pages took 7 to 10 s to read, in 77 to 107 waits, but only when its table was a single page. The encoder followed the chains of leaves below an interior page, and stored all others by page number. Our tests had always put blobs in large tables. Even in chain order the read took 6 waits and 470 ms, as read-ahead grew from 64 KiB.

Every chain is now stored in chain order. The reader takes its first 256 KiB and then the rest, 16 MiB at a time. Outside the subtrees it also reads backwards, for older layers and for a blob that was overwritten in part; that case was not measured.

With `auto_vacuum = FULL`, a commit moves the last pages of the file into the free ones, one miss at a time. SQLite's `sqlite3_autovacuum_pages` callback gives their number, and the pointer maps, which a standby now keeps, give their parents.

| 5 MB, in a snapshot, a commit or a merge | Before | After |
|---|---|---|
| Read | 0.46 to 9.7 s, up to 217 MB | 0.18 to 0.26 s, 2 or 3 reads, 5.1 to 5.6 MB |
| Delete | 0.64 to 8.7 s | 0.17 to 0.21 s |
| Delete with `auto_vacuum = FULL` | 1.2 to 1.5 s, 13 to 15 waits with the write lock | 0.25 to 0.29 s, 1 wait |

A wrong guess: with pointer maps SQLite skips the pages of a chain that it frees, so following links lost the chain, and the deletion took 0.8 s. Treating an unknown page as part of the last unfinished chain fixed that, and then took a freelist page for 5 MB of chain.

## What the first series left

- CPU was not reduced. In the harness, on a busy machine, a standby's first hot read takes 0.7 to 0.9 ms and a cold one 2.7 to 3.3, or 2.3 and 4.3 to 5.3 with the 130 tables and indexes of `orm`. The profile is flat. Half of a hot read is run-ahead's own connection, which parses the schema again.
- Scans and fills were not timed with the small frames alone.
- A full-text lookup takes 2 rounds, and 5 if the tenant has run none lately.
- With 1 KiB pages a standby's file takes 14 MB of disk for a budget of 8 MiB, and took 13 before: each scattered page occupies a block of 4 KiB.

## Second series: CPU, hot requests and full-text lookups

### Method

Counts come from a throwaway harness on the 200 MB templates, whose store answers in lockstep: a round ends when no new read has come for 40 ms, so load does not change the count. A figure is the mean of 8 cold keys on a new standby that has served one other key, as rounds / reads / kB. CPU is the survivors' process clocks in the 300 ms after a silent failure of a server with 70 tenants, less the rate of the second before, for each lost tenant.

### Where the CPU goes

`perf record` with DWARF stacks, on `d30fed4`, with the ordinary mix and six schemas. The machine was saturated, which inflates every row. The 2,308 samples are 11 ms for each lost tenant, of which 1.5 would have been spent anyway.

| Work | ms | Why |
|---|---|---|
| Store client: signing, HTTP, new connections | 2.7 | 8 requests, most of them for the few cold lists and joins, at 0.3 ms each |
| The runtime's parking and waking | 2.1 | Nearly every step wakes an idle thread |
| Peer messages, with TLS and pings | 1.8 | |
| Routing, takeover and the group | 1.2 | |
| SQL and JSON | 1.1 | A join in `overflow` returns 400 kB |
| Run-ahead | 0.9 | Cold requests, and writes during the takeover |
| Decoding pages | 0.4 | |
| HTTP front end | 0.3 | |
| Opening connections, and parsing schemas and statements | 0.15 | |
| Encoding commits; writing files | 0.1; 0.1 | |
| Unattributed | 0.2 | |

No function of ours has 1% by itself. **I expected** schema parsing, new threads and the takeover's background work to matter, and planned for connections kept open on standbys. Together they are under 0.5 ms: threads are already pooled, and the fill already pauses for 400 ms. A ready connection would save at most 0.15 ms for 0.8 MB a tenant, so none is kept.

The one change is that a request [runs first, and run-ahead starts at its first miss](busy-tenant.md#options-for-the-queueing). A hot read thus opens one connection and runs once.

On a quiet machine, three alternating runs, with [the same two builds](busy-tenant.md#results):

| First request | CPU ms before | After | Median latency before | After |
|---|---|---|---|---|
| Hot read, with no other traffic | 3.0, 3.1, 3.1 | 1.9, 2.0, 1.9 | 21 to 26 | 16 to 18 |
| The ordinary mix | 10.7, 11.2, 10.3 | 8.0, 8.2, 9.3 | 32 to 39 | 20 to 26 |

So a hot read meets the target of 3 ms, with no store request, and the mix misses it. Its figure includes takeovers, commits, and about 0.4 later requests for each tenant.

### Hot requests on a loaded standby

**Reads.** A complete owner serves point reads, lists and joins of four keys, and its hot set goes to a standby that is trimmed to its budget. Of 200 further requests of those keys, none missed in nine schemas.

| Schema | Before | After | Cause |
|---|---|---|---|
| `orm` | 81 | 0 | Its 120 tables and indexes of one page were pinned, 2 MB at 16 KiB each. They are in the trailer, which is in memory, so the standby now keeps only those in use |
| `large-pages` | | 79 | The four joins touch 8.8 MB in pages of 32 KiB, and a standby has 8 MiB. Not fixed |

**Writes.** The hot set held what a write had read. The next write of that key changes the row's size, and SQLite then balances the leaf with two siblings that nobody has read. Pages that a commit created, such as FTS5 segments, were not hot either, so a new standby never got them. Both are now recorded. Second writes of 200 keys that read a page outside the hot set:

| Schema | Before | After | Schema | Before | After |
|---|---|---|---|---|---|
| `orders` | 5 | 0 | `large-pages` | 0 | 0 |
| `text-keys` | 13 | 0 | `wide-rows` | 18 | 9 |
| `sparse-rowids` | 9 | 0 | `orm` | 19 | 3 |
| `without-rowid` | 4 | 0 | `fts5` | 14 | 2 |
| `overflow` | 18 | 0 | `change-feed` | 68 | 0 |
| `small-pages` | 10 | 0 | **All** | **8.1%** | **0.6%** |

A written key then takes 19 to 48 hot pages in place of 9 to 29, and the owner sends the added ones to its standby. The siblings are found when the next batch is built, from the last 32 interior pages that the connection read, so a commit only updates a bitmap. The snapshot's index could name the parent too, but a complete owner does not have it on its disk. The remaining 14 were not traced.

I could not reproduce a hot FTS5 write that waits several times in a row. In 200 hot writes on a standby, 2% waited, once each.

### Full-text lookups

From the bucket alone, a lookup read the list of segments, then the directory `%_idx` leaf by leaf, and then the segments a few at a time: a placeholder for the directory ends the pass, and one for a segment page was valid only after a true page had been read.

| Change | Why |
|---|---|
| The trailer holds the first leaf of `%_data`, and `%_idx` up to 512 KiB | Both then arrive with the manifest. The directory is 39 pages at 200 MB, so this covers about 650 MB of that schema by calculation; larger ones were not measured |
| A lookup's placeholder rows are empty segment pages of 4 bytes, with the first page of every segment in its range | They need no earlier page. A copy of a true page fitted once in a placeholder, which then often lacked the rowid |

This reverses [an earlier choice](round-trips.md#full-text-lookups) to know nothing of FTS5. Putting every small tree in the trailer would be general, but trailers stay in memory, and a server may have thousands of small tenants.

| `fts5` | Before | After |
|---|---|---|
| Lookup on an empty server, after the open | 9.4 / 29 / 1,651 | 2.5 / 24 / 1,536 |
| Lookup on a standby | 1.9 / 9 / 25 | The same |
| List | 2.1 / 30 / 70 | 2 / 30 / 90 |
| Join | 3.1 / 68 / 219 | 3 / 68 / 248 |

The two changes were measured together. In the test's smaller index, the placeholders alone leave 4 round trips with the open, and both 2.

`cold-open --templates fts5:200MB --aging-writes 300 --samples 60`, in the same runs: the lookup's median fell from 570 to 582 ms to 251 to 260, and its maximum from 714 to 772 to 326 to 439. That still misses the 250 ms that other indexes meet at p99.

### Depth that remains

| Schema | Read | List | Join | Write | Several statements |
|---|---|---|---|---|---|
| `orders`, `overflow`, `large-pages` | 1 | 1 | 2 | 1 | 1 |
| `text-keys`, `sparse-rowids` | 1 | 1 | 2 | 1.1 to 1.3 | 1.1 |
| `without-rowid`, `orm` | 1 | 1 | 2 | 1.9 to 2 | 2 |
| `wide-rows` | 1.5 | 1.9 | 2 | 1.6 | 1.8 |
| `small-pages` | 1 | 1 | 3 | 2 | 2 |
| `fts5` | 1.9 | 2 | 3 | 1.1 | 2 |
| `change-feed`, before and after [its hints were fixed](busy-tenant.md#causes) | 1.5; 1 | 1.8; 1 | 2.8; 2 | 3; 3 | 3.1; 3.1 |

- A join's second round needs the keys in the first round's pages. With dense rowids they could be guessed from the hinted leaves' dividers, by fabricating index entries. That would help only such schemas, and was not built.
- A write's later rounds are index entries and trigger targets whose keys are in the row. Row hints remove them where the standby's budget has room.
- So two designs remain, and both are about the budget: compress the standby's pages, or raise it.
- CPU is spread over the number of requests and messages. The target of 3 ms needs fewer of those, not faster code.
