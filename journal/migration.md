# Moving in without a freeze

## Problem

`import` copied one state of a file, so writes had to stop for the whole upload, and nothing checked that they had. The users most likely to move in run Litestream, and have many databases. The goal was a cutover of about a second that cannot lose a write.

## Where the changes accumulate

A tenant's log belongs to its replica group, so a command cannot append to an active tenant. A pending tenant has no group and no server opens it, which already makes it unwritable. The import keeps a local copy of the database, and uploads its changed pages as layers of the pending manifest. The cutover uploads one more layer and changes the lifecycle. Change files of similar size are merged from the local copy, up to 32 MB, so that no upload in progress holds a cutover for long. That limit, the 10 s and 4 MB of a checkpoint and the 100 ms poll were reasoned, not tuned.

| State for resumption | Verdict |
|---|---|
| A local directory | Needs fsync ordering and a volume that outlives a container. Not built |
| A field in the manifest | Changes a format that every server reads. Not built |
| The pending layers, and a hint object that names the newest layer | Chosen. If the hint is stale, the import reads the snapshot and uploads the pages that differ. The same fallback serves a replaced replica and an expired chain |

Resuming costs a download of what was uploaded.

The first version let any creation supersede a pending tenant, as before. An application that creates its tenant at start-up would then have ended the import and served an empty database. A name with a checkpoint younger than 20 minutes is now refused.

## Knowing that the last write has arrived

| Option | Verdict |
|---|---|
| The operator stops the application and passes Litestream's TXID | A forgotten writer loses data silently, and the command needs a control channel. Not built |
| Wait until the replica is quiet | A stalled Litestream looks the same. Not built |
| One transaction on the source adds refusing triggers and a marker; the import activates when the marker arrives | Built first. It needs no channel, survives a restart, and works for many tenants |
| The same, and the marker holds a checksum of all pages | Chosen, after the failure below |

SQLite has a total write fence, the write version in the file header, but SQL can neither set nor undo it. Triggers were used instead at first; see [bug 24](bugs/024-cutover-source-accepts-writes.md).

## The marker alone lost writes

The marker design passed its tests with real Litestream 0.5.10. Repeating them for timings, on a busy machine and at 300 MB, gave tenants with 15 to 71 wrong rows in 4 of 18 runs, while the import reported success. `litestream restore` of such a replica had exactly the same wrong rows: two runs of consecutive commits, 457 to 498 and 927 to 997, each ending at a WAL checkpoint. Every file had a valid checksum and the TXIDs had no gap. The argument "the marker is ordered after every commit, so they have all arrived" had assumed that the replica is complete.

Why the tests had missed it: at 10 MB they ended before the source's first checkpoint, near commit 490. The count of a `writes` table was also right in every failing run, because later commits rewrote that table's page. Only the comparison of all rows found it.

Two wrong guesses followed. The first was a race in Litestream's own checkpoint, which its source at 0.5.10 does appear to have, and the manual briefly said that this version always loses commits. Then 0.5.17, whose checkpoint code has been reworked, lost 19 to 119 rows in 6 of 6 runs. The trigger was in our test: it ran `litestream sync` as soon as the control socket existed. Litestream's history has a fix, first in 0.5.18, for a read lock that ends with the caller's context. With the test waiting for Litestream's own first sync, 9 of 9 runs at 200 MB were intact, on both versions. We did not run 0.5.18.

The trigger is something that an operator's script could do, and nothing reports the loss, so the verification stays:

- `cutover` opens a read transaction, checksums each page of the file, fences, and then reads only the WAL. While that transaction is open, each page that changes in the file is also in the WAL. The pause therefore does not depend on the size.
- The import keeps a checksum for each page, so its side of the comparison reads no pages.
- Two pages are left out: the marker's, and that of `_litestream_seq`, which Litestream goes on writing.

All 14 runs with a lossy replica since then were refused, and were exact after the repair. The test accepts a refusal only if `litestream restore` is wrong too.

## The repair turned out to be the simpler method

A refused cutover needs a way forward, which is to read the source's file. The reader for the checksum already gives a consistent image with a pause for the WAL only, so `import FILE --cutover` is 50 lines. It needs no Litestream, and it is the fastest method: 0.73 to 0.96 s against 1.0 to 1.3 s through a bucket. Following a replica remains useful where the application's machine should have neither credentials nor a second copy of the database. [Cutover times](#cutover-times) has all timings. About 0.3 s of each is the first request's cold open, and without `litestream sync` Litestream's two one-second timers add 0.2 to 1 s.

## Lineage and consistency

Litestream's files have no database checksum and name no predecessor. A TXID's timestamp survives compaction, so it serves as identity: the import continues only if the replica still has its last file or its snapshot, and fails if a file at or before its position is newer than that position. This is evidence and not proof; the proof is the checksum at the cutover.

In 0.5.10 a snapshot reads the whole WAL, so it can hold commits beyond its TXID, and the next file can take pages back. Both headers carry a WAL position, which shows that state exactly. The import neither uploads nor activates it. This was found by reading the source, and is tested with written files only.

Pages come as LZ4 frames in 0.5.10 and as LZ4 blocks in later versions of the format, under one magic. A database of 1.1 GB, which has the lock-byte page that no LTX file holds, was restored byte for byte.

## Many tenants

Resumption needs no record, because a creation is atomic: an active tenant is finished. The cost is that a tenant which existed for another reason is skipped too, so each skipped name is printed. Of 1,000 files of 100 kB, an interrupted run imported 258, and the next the other 742 in 29 s (16 at once, 30 to 80 ms a request).

## Checks of the tests

Each of these makes a test fail: ignoring the file checksum, the timestamp check, the comparison with the last applied file, or the cutover's checksum; and dropping the last frames of the WAL.

## Following a replica: details

`cutover` needs no credentials. It stops the writes, records the token and a checksum of all pages in the source, and exits once Litestream has read that. It watches Litestream's directory `.FILE-litestream` for this, and only warns if there is none.

The import ignores a cutover with another token, since that may have been undone. One command lists each replica 10 times a second, and at most 100 times a second in total. Given several files, `cutover --undo` undoes those that it can.

| Event | Result |
|---|---|
| The replica is replaced, or no longer reaches back far enough | The import reads the newest snapshot, and uploads the pages that differ |
| The replica has a gap, or a store is unavailable | A running import warns and waits; a starting one fails |
| A file fails its checksum, or Litestream has begun again at TXID 1 in a used path | The import fails |

## The exact conditions of four refusals

| The database has | Remedy |
|---|---|
| An index of an expression, a virtual column, a `WHERE` or a collation, whose entries the servers compute differently | Drop it, and create it in the tenant |
| A view or trigger that uses the `rowid` of a view or subquery. Only older versions of SQLite, such as Debian's 3.40.1, have one. Or one in which a `rowid` or `oid` could also be an alias, an outer column or a quoted string | Qualify the name with its table, rename the alias, or remove the parentheses around a join. Check the application's own queries too |
| Rows that precede an `ADD COLUMN`, unless its default is NULL, a blob, a plain integer of up to 15 digits (quoted or not), text that stays text, or `TRUE` or `FALSE` outside a `TEXT` column. Versions read other defaults differently | Run the `UPDATE` that the error prints, in the source |
| A full-text index that differs from its content. Versions produce different terms for a REAL, an expression or NUL | `--rebuild-fts` indexes all of the content again for the tenant |

## Cutover times

The time from the source's last commit to the tenant's first, for 10 MB and up to 100 commits a second. These are three runs each of a debug build on a busy 32-core machine, with Litestream 0.5.10 and a stand-in store that takes 30 to 80 ms for each request.

| Method | Time |
|---|---|
| `--cutover` | 0.75 to 0.82 s |
| `--follow` of a directory, with `litestream sync` | 1.74 to 1.88 s |
| `--follow` of a bucket, with `litestream sync` | 1.20 to 2.48 s |

```sh
cd tests/clients   # after ./run has created .venv; LITESTREAM_BINARY names Litestream
MIGRATION_SIZE_MB=10 PAGEFILL_BINARY=../../target/debug/pagefill .venv/bin/python -m unittest test_litestream
```

A table with a default outside the list above is scanned while writes are stopped, unless that default is not a constant, like `CURRENT_TIMESTAMP`. Comparing an index with its table added 1 to 2 s for 500,000 rows in 85 MB.

| Pause of `--cutover` with an FTS5 index | 10 MB | 94 MB | 462 MB |
|---|---|---|---|
| Stored text, which is only scanned | 0.4 to 0.5 s | 0.7 to 1.3 s | 1.2 to 2.7 s |
| A view, which is compared (`--view`) | 0.6 s | 1.8 to 2.2 s | 6.4 to 7.5 s |
| Rebuilt by `--rebuild-fts` (`--stale`) | 0.9 to 1.1 s | 5.0 to 7.6 s | 33 to 44 s |

These are two or three runs on the same machine, up to the import's exit, of `tests/cases/migration/cutover_under_full_text_writes.py` with `--rows=20000`, `200000` and `1000000`.
