# Quotas and usage

## The problem

An operator whose tenants are customers could not bound a tenant's size, bill it, or find the one that is slow. The only figures were per server, and a log line for a slow request.

All timings here are from the test profile (`opt-level = 1`) on a 32-core machine at a load average of 50 to 70. They show orders of magnitude.

## The quota

### Where it is stored

| Option | Why not, or why |
|---|---|
| `PRAGMA max_page_count` on each connection | It cannot be below the current size, so it must be set again after every shrink. Its error does not name a quota, and pooled connections would each need the update |
| In the log, by a seal, as the durability level is | A change would end an epoch and open a closed tenant, for a number that the protocol does not use |
| **In the manifest, as the revocation time is** | Chosen. Every server that opens the tenant reads it anyway, and the broadcast that makes the group reread it existed. Both settings now share `announce_manifest` |

The check is in the file's `write`, where `max-transaction-size` is: SQLite already rolls back correctly from `SQLITE_FULL` there, and a transaction that spills its cache fails early instead of filling 2 GiB first. Each request takes the quota from the manifest when it starts, so an open transaction sees a change at its next request. A quota of 0 is refused, because tools disagree on whether 0 means none or nothing.

### Wrong guess: a delete does not grow the file

The first version (`fa35445`) was strict: no write past the larger of the quota and the current size. Its tests passed, deletes included, because their table had no index. Plain SQLite 3.40 then showed otherwise, on 3,000 rows of 5 to 600 random characters after a `VACUUM`:

| Schema | Deletes of 1 row that grew the file | Of 100 rows | Of 1,500 rows |
|---|---|---|---|
| Table | 0 of 3,000 | 0 of 291 | 0 of 11 |
| Table with an index | 22 of 3,000, by 1 page | 26 of 291, by 1 page | 0 of 11 |
| FTS5 | 0 of 3,000 | 290 of 291, by up to 3 pages | 11 of 11, by up to 44 pages |

Deleting an interior index entry moves a longer one up, which can split the page. FTS5 appends a tombstone for each term. We hoped that small deletes would get a tenant out. They do not: with a database filled to a limit of 500 pages, deleting half of the rows needed more pages in 30 of 30 runs with FTS5, at every batch size, and up to 161 of them (32%). With an ordinary index it needed none in 30 runs. So a full tenant with a search index was told to delete data by the error of its `DELETE`.

| Option | Result |
|---|---|
| Exempt `DELETE` | A trigger on delete inserts without limit |
| Exempt a transaction after which fewer pages are in use | FTS5 deletes use more pages. Also, inserting and deleting in one transaction would add free pages without limit |
| Exempt `DELETE` without triggers | The usual FTS5 setup deletes through a trigger that inserts. Each page gained can also be refilled, so the file still creeps up |
| Allow a margin over the current size | The margin moves with the size, so it is no limit |
| A margin over the quota | Bounded, but gives nothing to a tenant whose quota was lowered below its size |
| **Up to the next of quota × 1.5, × 2.25, ...** | Chosen (`e674704`). The limit is the same for every size up to it, so it needs no stored state and no sequence of transactions passes it |

The factor 1.5 covers the 32% above. The price is that a tenant who wants to can hold 1.5 times its quota, through a trigger; the usage report shows it, sorted by `quota`. A tenant that was put over its quota may happen to be just below a step, and then has little room. One other write statement in the transaction removes the exemption.

## Usage

### Where the counters live

| Option | Cost | After a crash | Verdict |
|---|---|---|---|
| In the owner's memory | None | Reset, also at every move | Useless for a bill |
| In each commit record | Bytes in every record; a tenant that only reads never commits | Exact for writes only | No |
| In the manifest, once a minute | One conditional write for each active tenant: up to 40,000 a minute. It contends with compaction, and misses a standby's reads | Last minute lost | No |
| Passed along at a handover | New states in the protocol: a lost message drops the counts, and a repeated one doubles them | Lost | No |
| **By the server that did the work, one record for each hour and day** | Two writes a minute for each active server | Last minute lost | Chosen |

Only the chosen one was built; the others fail on arithmetic. Since counts never move, a handover has nothing to get wrong. A record holds totals, not increments, so repeating its write is harmless, and it is written by compare-and-swap, so a delayed hedged request cannot put an older total back. Periods also give "slowest in the last hour", which lifetime counters cannot.

A report first asks every server to flush, and then reads only the bucket. Merging live counters into the answer would save those writes, but a crash could then take back a figure that had been shown, and billed.

Daily records double the writes and cut a month's report on 100 servers from 74,400 reads to 3,100.

Requests are counted where they are answered, not where they enter. The entry server would see a failover's delay, but behind a load balancer each server would then hold every tenant: 2.3 MB for each record at 40,000 tenants, against 37 kB for 400. Only an answer counts, so redirects during a move add nothing: 120 writes across a shutdown under load count as exactly 120.

### Rows read

SQLite counts the steps of full scans for free, and nothing else. `sqlite3_stmt_scanstatus` counts every loop, but needs a build option that adds work to every instruction of its virtual machine; we did not measure it. A statement's rows read are therefore the larger of the rows returned and the rows scanned, a lower bound, and CPU time is the measure of cost. The CPU clock is read through the C library and not through `rustix`, whose direct system call the simulation cannot replace: real CPU times in a record would make a seed's run differ from its repeat.

### Cost

| Measured | Result |
|---|---|
| Reading the thread's CPU clock, twice for each request | 0.67 µs each |
| Both updates of the counters, without contention | 0.23 µs with 400 tenants on the server, 1.1 µs with 40,000 |
| A whole trivial read in one process, for comparison | 265 µs of CPU |
| Summing 100 servers' records of 40,000 tenants, from memory | 0.15 s of CPU for the last hour, 3.6 s for 31 days |
| `pagefill usage --limit 4` on `pagefill dev` with 10,000 tenants, 300 of them open | 0.83 to 0.98 s in three runs |
| The same with `--sort size`, which reads 9,700 manifests | 5.3 to 5.4 s |
| `pagefill usage TENANT` there | 0.14 to 0.19 s |

That run's 3,000 inserts, through all three servers, were reported as 3,000 requests and 3,000 rows.

### The costliest statements

| Question | Choice and reason |
|---|---|
| Reuse the predictor's sample and templates | No. It sees under 3% of a stable tenant's requests, in bursts, so it misses the rare slow report that an operator looks for. Its templates decode every value, and skip schema changes and statements with over 64 values. `compute_shape` shares only the lexer, and runs for every statement |
| CPU time or execution time | Execution time. A thread's CPU clock costs 0.67 µs for each reading, and would hide waits for pages and locks. Misses are counted only for a whole request, so they are not listed |
| Where | In each replica's memory: at most 2 × 100 shapes of 1 KiB, and nothing once it closes. In the usage records they would multiply the size of two writes a minute. The price is that a crash or a close loses them, so the report names each server's period |
| Which shapes stay | Space-Saving, weighted by time. If the lowest total were simply replaced, a frequent cheap statement could never enter a full table |
| Who sees them | Not a read-only admin token. SQLite takes `"text"` for a string if no column has that name, which the lexer cannot know |
| Older servers | They answer the new message with an error, and the report names them |

The added work for each statement (three clock readings, the shape and the update of a table of 100) takes 0.31 µs for a point read of 61 bytes, and 1.8 µs for an ORM's query of 766. That is the best of 200 optimized loops outside the server, with warm caches. A whole point read takes about 55 µs. The two were not compared end to end.

## Do the tests fail?

| Removed | Failing tests |
|---|---|
| The broadcast of a new quota | Six, both failover tests among them |
| The exemption for deletes | `deletes_may_exceed_the_quota_by_half_and_no_more` |
| The flush at shutdown | `usage_survives_handover_shutdown_and_crash` |
| The flush each minute | `counts_older_than_a_minute_outlive_their_server` |

The last three were removed in one build, and no other quota or usage test in it failed.

## What a report costs and omits

A server stores its totals once a minute, at shutdown and for each report; an idle server writes nothing. A report reads one object for each server process and each hour or whole day. It also reads the manifest of each closed tenant that it returns or sorts by size, about 2,000 a second.

`CPU_S` omits waits, run-ahead, replication and compaction. Rows that an index search or a bare `count(*)` visits and does not return show only in CPU time. Latency includes waits for pages, locks and commits. `STORED` and `HISTORY` omit the log records of earlier states.
