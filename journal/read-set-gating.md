# Gating a response by what it read

## Problem
A response waits until the commits that it depends on are durable. The dependency was the newest txid
that its *connection* had ever read or written, and connections are pooled. One write therefore held
back every later read on that connection: a point read took 51 ms while another table was written,
against 1.3 ms idle. Replica groups also put commits in doubt on followers, where a value that is too
high sends a hot read to the slow path and one that is too low reveals a commit that can be lost.

The value was sticky for a reason. The VFS sees a page once; after that SQLite serves it from its own
cache, and nothing tells us.

## Options
| Option | Outcome |
|---|---|
| Sticky for each connection (until `9190aaa`) | Safe, and 40 times idle |
| Reset for each request, and ignore the cache | Planted to check the tests: three of five fail, among them the randomized one |
| A custom page cache (`SQLITE_CONFIG_PCACHE2`) that reports hits | Not built. Exact, but process-wide unsafe code on the path of every page access, and a page's version would have to travel from the VFS to the cache |
| Empty SQLite's cache for every transaction | Not built. Exact, but an idle tenant would read and checksum every page of every query again |
| **Empty it only if it holds a page that is not in the bucket** (`650a8f0`) | Chosen |

Since `5a57da24` a page that is durable on a `replicated` group's disks counts like one in the bucket.

SQLite already drops its whole cache when another connection has committed, by comparing 16 bytes of
page 1 at the start of a transaction. The VFS answers that read with a value that no header has. So a
cached page is either durable, or was read through the VFS by this request or its open transaction.
The reset also advances `data_version`, which is how FTS5 knows to reload its cached structure.

The other inputs:

- **The schema** is the version of page 1 without its counters. A request starts from the version that
  its connection last checked, because `EXPLAIN` and compile errors read no page.
- **Size and freelist** have a txid of their own, added for writes and for five pragmas. Before, any
  pragma made the connection depend on the newest commit, and then be thrown away with its parsed
  schema. `dbstat` had the same treatment and needs none: it reads every page that it reports.
- **A stale snapshot's `SQLITE_BUSY`** depends on the commit that caused it, unless the write then
  succeeds.

The randomized test keeps a read transaction open on every state, none of them durable. Each of about
3,900 reads must give the same result on the state of its dependency.

## Gain and cost
`pagefill-bench commit --templates 200MB --duration 5s`, 32 quiet cores, `9190aaa` and `650a8f0`
alternately, three runs each:

| | Before | After |
|---|---|---|
| Read, idle, median / p99 ms | 1.1-1.4 / 1.9-2.2 | 1.2-1.3 / 2.0-2.4 |
| Read while another table is written | 50.7-53.0 / 79.9-83.3 | 1.1-1.3 / 2.5-3.0 |
| Commits a second, 256 clients | 2,687-2,717 | 2,607-2,677 |
| Their p99, ms | 131-133 | 142-165 |

A writer now reads its own last commit's pages again. In a loop of indexed updates that costs 4 µs of
40 (thread CPU time, opt-level 1). Skipping it for writers would make a failed or empty write wait for
an unrelated commit; exactness was kept. Whether the 4 µs explain the higher p99 was not established.

## Interactive transactions
An interactive transaction holds the write lock while its responses wait at the gate. The guess was that
exact gating would lift the benchmark's 16 a second at the `bucket` level. It gave 17. Every update in
that schema touches the right edge of an index on the update time, so each transaction really does read
its predecessor's page. Tables that are appended to behave the same way.

A deferred transaction had a second problem: any commit between its first read and its first write
failed it with `SQLITE_BUSY`.

| Option | Outcome |
|---|---|
| Treat every `BEGIN` as `IMMEDIATE` | Rejected: ORMs begin their read-only work with `BEGIN` too, and it would queue behind writers |
| Compare page versions, and move the snapshot under SQLite | Rejected by reading the pager, which keeps page 1, the file size and unrelated cached pages. Rows that share a page would also conflict |
| **Roll back, run the earlier statements again under the lock, and compare hashes of their results** | Chosen. Conflicts are by result, phantoms included; savepoints come back by themselves |

If every result is the same, the transaction is one that began at the newest state, so it stays
serializable. `random()` or the time in a result just gives the old error. The log is dropped past 1 MiB
or a million instructions, which bounds the time under the lock.

16 clients read a random row and then update it, in three requests, at the `bucket` level for 5 s. One
run each, with a Python client on a machine at load 90; the final sum was checked:

| Rows chosen from | `BEGIN IMMEDIATE`, commits/s: `5647c01`, `650a8f0` | `BEGIN`, commits/s | `BEGIN`, share that failed |
|---|---|---|---|
| 100,000 | 16, 167 | 92, 168 | 79%, 0% |
| 30, on one page | 16, 16 | 15, 14 | 93%, 28% |
| 1 | 16, 15 | 14, 13 | 93%, 90% |

At the `replicated` level (`--durability replicated --templates 50MB --duration 3s`, 32 quiet cores,
`f5b526b` and `e8ca6e2`), the benchmark's 16 clients commit 343 to 429 transactions a second with the
write-ahead logs on disk (four runs), and 460 and 498 on tmpfs. The target is 500. By the code, the cycle
is one commit's latency and then one client round trip for `COMMIT`; `commit-throughput.md` has the trace, which shows a second path of equal length.

What would remove the commit from that cycle is to answer *inside* a write transaction without waiting,
as early lock release does: if the predecessor is lost, so is the transaction. Committed transactions
would stay strictly serializable, but a client could see a value that never becomes durable. The
guarantees forbid that, so it was not built.

## Found on the way
`PRAGMA data_version` is a counter of one connection. On a pool, two equal answers did not mean that
nothing had changed. It is now the txid of the snapshot.
