# Changes that need no upgrade step

The [changelog](../CHANGELOG.md) has the upgrade steps and the main features. This file lists the other changes of behavior in detail. Each entry describes its own release, and a later one may have changed it again.

## After `0059abb1`

- **Outcomes.** A committed write is never reported as not applied, and an open transaction reads no stale value. After `OUTCOME_UNKNOWN` from a driver, Knex or the proxy, a read settles every write, schema changes and cursors included. A driver behind the proxy keeps its guarantees. A query's `UNAVAILABLE` does not say that it may have been applied.
- **Transactions.** No part of a lost transaction commits through the proxy, ActiveRecord or Eloquent. A transaction object does not autocommit after a script has ended it. `pagefill.aio`'s `executemany()` and Rust's `execute_batch` are atomic, and `with_for_update()` locks.
- **SQL and tools.** `shell` runs no commented-out statement. `migrate` runs no undo section, and applies files in order after a restore. Knex keeps a script's pragmas, and honors `readonly`. `ANALYZE` reaches every connection. Full-text and JSON functions stop at the statement timeout. A dump names its text encoding. Writes to temporary tables take no write lock. Django's `__regex` matches as Python does, or fails, and its fixed time zones work. A dump keeps a leading byte order mark. `shell` and `migrate` refuse a file whose comments end with CR alone.
- **The C library** returns current column names, honors authorizers, strict strings, and busy and progress handlers, and works in exit handlers. Its `sqlite3_interrupt` stops scripts, its literals need not be UTF-8, and on local files it overwrites deleted values. An authorizer changes no counter or temporary object, and causes no conflict. `sqlite3_reset` and `sqlite3_finalize` of a finished statement clear the error code. An authorizer sees hidden temporary triggers, and a full-text table's read of its content table.
- **Backups.** Data expires only when the store's and the server's clocks agree. An old copy of a disk, and lost log records of which a reachable server has proof, give an error in place of an older state. `--timestamp` omits no acknowledged row. A drained server holds no commit. A proof of lost records is stored in the bucket. `fork` succeeds with any retention, and a small earlier state of a large tenant can be downloaded. `undelete` restores the CPU quota, the statement timeout and the standby cache. `import` accepts more triggers, views, column names and types. `purge` of a source's last fork deletes the purged source's data. A restore to a time before 1970 gets an error, and so does a deletion behind a lost log record. A repeated `fork` gets `TENANT_EXISTS`, and an upload that is refused early gets its error.
- **Security.** `revoke` and a deletion end every token that servers accept, and `revoke` works on a deleted tenant. Tokens reach only servers of their cluster, and nothing is revealed or reserved before authorization. Logs, `usage` and a read-only status show no key or value. Purged and expired data of closed tenants is erased, and `purge` also overwrites the write-ahead logs. An admin request stops when its token's key is retired. A revoked token gets neither its tenant's route nor its buffers in an overload or outage.
- **Drivers and the proxy.** Python does not abort when a program exits during a call. `pagefill.aio` sends heartbeats while the GIL is held, and has `execute_insert()` and `execute_fetchall()`. A transaction is not idle while a large response arrives. A pending `defer_foreign_keys` survives a failover, and `query_many` splits large results. Knex's `timeoutMs` does not cancel a schema change, and with the new proxy ends one that has not arrived. An empty transaction ends a pending `defer_foreign_keys`, and a dropped temporary table causes no `STATE_LOST`. Knex and the proxy report the state that an unknown outcome has lost.
- **Restarts.** A silent client, a long write or a lost store no longer blocks a drain or a shutdown. Each transaction over HTTP gets its own 5 s. A paused fill stays paused through a handover. WebSocket requests share no response limit. A stopping server that forwards a long migration exits with 0. A schema change whose forwarding server dies releases the write lock after 5 s.
- **Disks.** A stalled disk keeps no write lock, and blocks no merge or shutdown. Dumps and read transactions outlast a slow store, large truncations and `checkpoint`. A write for which no other waits outlasts a stall of up to 30 s. A killed server raises no false `PagefillCorruptData`.
- **A failing store.** A `replicated` tenant serves requests with your own `Idempotency-Key` in an outage. A corrupt listing is repeated, a stalled page does not restart one, and a directory marker does not block a server's start.
- **Installation** works from a git URL, and needs no `.cargo` directory.
- **Idle tenants** stay open while a request or a restore runs, and get their periodic snapshots.
- **Missing pages.** A scan takes no store round trip for each page, whatever its filter, write or pragma. One through an index on random keys downloads the table if that is faster. JSON functions, constraints and filters no longer defeat run-ahead; filters gain fully after a tenant's next snapshot. Timeouts and `cancel` end a wait for a page, and the fill expires no read transaction. Run-ahead obeys the statement timeout and the CPU quota, and slow queries block no other cold request.
- **Failover.** A standby fetches pages as soon as the owner's ping is late, which needs new drivers too, and a takeover or a reopening write has fewer store round trips. New standbys load under CPU pressure, ahead of fills, and are spread evenly. A server that stalls loses far fewer tenants.
- **Groups** return to a recovered zone, stay spread through a move, replace a distant lost peer, and are replaced after all members restart. A server whose write-ahead log fails or stalls hands over its tenants and fails `/health`. Tenants leave a server that has lost part of the store.
- **Overload.** Requests for missing pages get `OVERLOADED` at once, and a tenant's first requests after a failover go first. Uploads, downloads, sorts, recorded responses, idle streams and client connections each have a limit for the server and a share for the tenant. Repeated keys count toward the CPU quota, which also paces batches of short statements. In a store outage, writes are refused once backlogs fill the `--page-memory` of any member, and a large request whose upload fails applies nothing. The memory of large commits is released sooner.

## `0059abb1`

### Failover

- A server that falls silent while it forwards a write no longer blocks that tenant for seconds. Its idle transaction gets `STREAM_EXPIRED` once another writer waits.
- After a failover, a server fetches the pages of an ORM's next statements in advance. The file `profile` in a tenant's directory holds statement shapes and their last short values.
- The fill copies the most read trees and tenants first.
- A lost tenant's first write takes two store round trips. Standbys load from their owners, which halves the store's egress after a loss. While that is saturated, a busy tenant's cold request gets `OVERLOADED` if its backlog would take half of the request's deadline.
- After a failure, first requests get the CPU before later ones, working sets load before fills, and standby loads and moves yield to requests. Page reads that no request waits for are cancelled.
- An owner prefers standbys that would inherit few other tenants of its rack.
- An idle connection between servers sends a keepalive probe once a minute. Clients ping and retry a busy server less often.

### Load

- The header `Pagefill-Timeout-Ms` gives a request a deadline. A statement that has not committed stops then, or when its client disconnects.
- `pagefill quota TENANT --cpu CORES` limits a tenant's CPU, once all servers are upgraded.
- A read takes about a third of the CPU, and a saturated cluster no longer makes a PUT for each `replicated` commit.
- One tenant's large requests no longer delay other tenants on the same two servers.
- While a tenant's commits go on, its local file is synced every 30 s. `POST .../checkpoint` is still immediate.

### Drivers

- New: `pagefill-client` for Rust, the `pagefill` package for Python with SQLAlchemy dialects, `pagefill-knex` for Knex and MikroORM, and `libpagefill_sqlite3.so` for the SQLite drivers of Ruby, PHP, Go and C.
- Through a server of `0fdca77`, these drivers get no infinite floats or extended codes, and text that is not UTF-8 has replacement characters.

### SQL

- Interactive transactions on different rows no longer wait for each other's commits. A rowid that an open transaction generates can follow those of commits that are then lost, together with that transaction.
- Errors have `extended_code` and `raw_code`.
- A tenant can load a dump with full-text and R-Tree tables. A `sqlite3` shell that loads one must support those tables' options.
- Over HTTP, `ROLLBACK` succeeds on an expired stream. A pipeline that ends in `get_autocommit` and `close` closes its stream like any other.
- The transaction of a disconnected WebSocket client no longer keeps the write lock for 5 s.

### Cluster and admin API

- New commands: `shell` and `migrate`.
- A command could end with SIGSEGV after it had succeeded.
- `PUT /admin/v1/tenants/TENANT` takes `durability`, `size_quota`, `statement_timeout` and `seed`. A server of `0fdca77` ignores them, so wait until all are upgraded.
- A late DELETE in the store no longer hides a recreated tenant from lists. Until it is upgraded, a server of `0fdca77` can omit a recreated, closed tenant for 15 minutes.
- A server that is short of CPU no longer reports itself stalled, which caused false failovers that outlasted the load.
- `GET tenants` takes `limit` and `after`, `accept-data-loss` takes many tenants, and SIGHUP reloads the TLS certificate.
- `takeover_ms` and `pagefill_failover_seconds` cover the whole wait of a write, and the latter has the label `cause`. There are new metrics, alert rules and a dashboard.
- Log targets below `pagefill_cluster::` have changed, except `request_log` and `shipping`.

### Import

- A cutover makes these checks just before it stops the writes, so a refusal leaves the source writable. Its pause is longer for some full-text indexes.

### Benchmarks

- New: `pagefill-bench cpu` and `saturation`, and `/_trace` and `/_egress` of `pagefill store`.

## `0fdca77`

### SQL and clients

- After a network error, `transaction()` of `@tursodatabase/serverless` throws `OUTCOME_UNKNOWN`, instead of `SQLITE_ERROR`, unless another statement runs before its `ROLLBACK`.
- A transaction of the `libsql` packages expires if their server restarts, so they cannot continue one whose `ROLLBACK` it has missed. Knex on a WebSocket can begin a transaction after a `COMMIT` that got `STREAM_EXPIRED`, unless it has set a pragma.
- `transaction()` of Node.js's `libsql`, and Kysely on it, throw `OUTCOME_UNKNOWN` if the `ROLLBACK` is refused. They threw `UNAVAILABLE`, `OVERLOADED` or a token error, even for a transaction that had committed.
- A failed request no longer leaves `pagefill_django` with foreign keys off, or without JSON functions.
- `@tursodatabase/serverless` no longer commits the rest of a transaction whose stream has expired, and its `transaction()` reports `OUTCOME_UNKNOWN`. If the server loses a stream's settings, one statement fails before the driver continues without them.
- Reads no longer wait for a long script, whose commits become visible when its request ends. A deferred transaction that reads meanwhile gets `SQLITE_BUSY` at its first write. During a fill, a transaction on local pages no longer queues behind other requests' misses, unless 16 such reads, or 8 such writes, miss a page after all.
- A statement that once ran under `PRAGMA defer_foreign_keys` no longer skips `RESTRICT` in its stream's later transactions.
- A write that waits for a stalled `TMPDIR` loses the write lock after 5 s, and fails.
- `ALTER COLUMN` keeps the rowids of an `INTEGER PRIMARY KEY`, and fails if it would change a rowid or orphan a child row.
- `DROP TABLE` no longer hides a deferred foreign key violation, or keeps one of the dropped child table.
- `changes()` is exact in triggers, and after a failed write or a `DROP TABLE`. `PRAGMA defer_foreign_keys` before `BEGIN` lasts for that transaction. `PRAGMA case_sensitive_like` applies after a write to an R-Tree. `PRAGMA journal_mode` needs no write access. The table `pragma_data_version` is refused; use `PRAGMA data_version`.
- A dump keeps CRLF and open comments in schema text, and writes fractions with 18 digits.
- A WebSocket stream that has lost its pragmas or temporary objects keeps failing with `STREAM_EXPIRED` after `ROLLBACK`. Open a new stream.
- On a WebSocket, the statements after a refused request or a failed `BEGIN` fail with `TRANSACTION_ABORTED` until `ROLLBACK`. A `ROLLBACK` succeeds on an expired stream.
- After a `SAVEPOINT` outside `BEGIN` that its script does not release, the Python, Rust and Node.js `libsql` packages get `TRANSACTION_ABORTED` for writes until they execute `ROLLBACK`, or until one `BEGIN` has failed likewise. A `client.batch()` that contains `COMMIT` or `ROLLBACK` fails without running, unless a `BEGIN` directly follows that statement. It then runs as separate transactions, so `batch([INSERT, COMMIT, BEGIN, bad])` keeps the `INSERT`.
- A transaction that begins during a handover gets its full 5 s, unless it begins in the request of a `COMMIT` after the handover's first 5 s. New transactions wait meanwhile, for up to 13 s more, which does not count toward their 15 s for finding a server.
- A query whose transaction loses its server no longer fails with `OUTCOME_UNKNOWN`.
- An expired token no longer fails a WebSocket's committed writes: closing a stream, cursor or stored SQL needs no token, and `hello_error` follows all responses. A disconnect closes its streams with the latest token.
- Transactions with large parameters no longer deadlock on one WebSocket. A shutdown also drains WebSockets with large results or overlapping transactions, which takes up to 20 s. A handover waits up to 5 s for the results of a cursor that has written.
- A stopping server keeps its listener open for up to 5 s, so that transactions over HTTP can end instead of holding the write lock until they expire.
- A WebSocket's idle streams survive the revocation of a token that a later `hello` has replaced.
- A deferred transaction that changes a setting between a read and its first write gets `SQLITE_BUSY` after a concurrent commit. It could commit on a stale read.
- Dumps and cursors have a `Content-Length`. One that has committed nothing runs again if its server is lost before the first byte.
- Consecutive slow writes of two clients no longer time out a handover, a restore in place, a deletion or a write by `sql_id`. A queue of writes that takes over 8 s still can fail the last three.

### Credentials and limits

- `revoke`, `quota` and `key reload` reach servers that have just started. A reload lists the servers before it removes a key, which takes up to 2 s in a store outage. `revoke` always takes 5 s, and `quota` does while a server is down. Both also apply to queued and running writes. A revoked token cannot fetch from an open cursor. Its streams are freed when their WebSocket closes.
- A server that is cut off from its peers stays a member while it uses the bucket. `revoke` also covers one that returns after over 15 minutes.
- Tokens are checked again after a request's body has arrived. A running request commits nothing once its token's key is retired.
- The bucket records retired keys, and no server uses one again. Keys that were retired before the upgrade are not recorded.
- `--log trace` omits the traces of libraries, which held tokens.
- New limits: 128 KiB before a WebSocket's `hello` succeeds, 256 MiB of SQL in a request with its `sql_id` references expanded, about 4 million JSON arrays and objects in a request, and 2 GiB of large requests and unread responses on a server.
- A connection that stalls for 620 s within a request or a response is closed.

### Durability and failover

- Peer messages have version 3. Once every server supports it, the write version rises, and `2c31e40` no longer starts on the bucket.
- A server that is short of CPU queues the writes that open a tenant, and refuses them with `OVERLOADED` after 30 s. Abandoned owner lookups no longer take all of its admission permits. If too many requests wait for an owner, the oldest gets `OVERLOADED`, unless it may have been applied.
- A level change or handover no longer fails a write whose response is over 16 KiB because its owner was briefly slow.
- A delayed write, restore, deletion, level change, `fill/pause` or drain no longer runs after its request has ended. A command that lost a reply between servers takes up to 2 s longer.
- A read settles a write with an unknown outcome, also if the owner has not noticed the death of the server that forwarded it. A forwarded write takes one more LAN round trip. Reads that wait for a paused server's script continue once that server resumes. In a group of fewer than three servers, or after the loss of two members, the first read waits for the new group, and fails while the store takes no writes.
- That also holds if the owner is cut off, and for a deletion or restore. A write that follows 10 ms without one takes one more round trip between servers. If an owner fails while it is writing, reads wait for the takeover.
- An idle `replicated` group is replaced within about 3 s of a member's restart, and also if its owner fails just after a takeover.
- `accept-data-loss` no longer fails if its server's last request for the tenant was about 20 s earlier.
- A tenant's status fails with `UNAVAILABLE` if its running owner cannot be reached or confirmed, where it was out of date or `closed`. So a `bucket` tenant has no status during a store outage.
- The list checks a stopped owner against the tenant's log, so a recreated tenant is `closed` also after its former owner's restart and on a slow store.
- Large responses no longer hold up other tenants' commits between two servers. After a connection reset or a short partition in a store outage, a `replicated` tenant's waiting requests return to its owner.
- A status opens a tenant whose stopped owner may have left `replicated` commits, a deletion or a restore that the bucket lacks, and fails if it cannot. `GET tenants/TENANT?field=epoch` still returns the epoch for `accept-data-loss`.
- An owner whose PUTs fail only below a tenant's `log/` passes the tenant on. A standby whose listings fail passes its takeover on. A `replicated` tenant goes on writing after a peer's death while GETs fail, and during the upload of a commit of over 128 MiB.
- A level change or other operation that may have been applied fails with `OUTCOME_UNKNOWN`.
- An owner that cannot write to the store skips the successors that cannot either.
- A peer connection that stops delivering is replaced after 6 s, also while pings succeed.
- A stalled log reader no longer blocks a server's requests or its exit.
- `pagefill_django` rolls back a schema change whose foreign key check or deferred SQL fails, so later writes are stored.
- A drain or deletion during a store outage no longer stops a `replicated` tenant's writes. Nor does a drain while only GETs or listings fail.
- A server that cannot write to the store passes its tenants on 0.75 s sooner, and also once unshipped commits fill its `--page-memory`. The last of three servers opens a tenant while it still waits for the other two.
- Tenants that the store throttles no longer delay the commits, reads and uploads of others. Fewer first requests fail while tenants open slowly.
- A server sends fewer requests at once while the store throttles many tenants, and sweeps the deleted source of a fork less and less often.
- A server does not start if another process with its `--node-id` has started meanwhile, whose write-ahead log it could make unusable.
- While a creation, fork or undeletion is unfinished, a request for that tenant waits for it for 2 s before `TENANT_NOT_FOUND`, which then settles an unknown outcome.
- A successor whose two peers are both silent starts without them, and has no standby until its next regrouping.
- A write whose client disconnects, over HTTP or WebSocket, is withdrawn unless it has begun to commit, and no longer takes the write lock.
- A failover of a busy tenant no longer ends writes in `OUTCOME_UNKNOWN`: servers keep the responses of the last 10 s, up to 32 MiB for each tenant.
- A `replicated` tenant's writes wait while a reachable bucket is 4 MiB behind. That limits it to 4 MiB of changed pages for each round trip to the store. Large log records on a slow link are no longer repeated until they time out.
- `ROLLBACK TO` and a statement's rollback do not wait for `--page-memory`. A server releases the memory that a burst of requests has used.
- A store outage that begins just after the upload of a commit of over 4 MiB no longer stops a `replicated` tenant.
- `--page-memory` also bounds uncompacted commits and uncommitted pages. Bulk loads slow to the speed of compaction, and concurrent large transactions take turns. A write after a large commit waits instead of failing.
- A long read or dump completes under heavy writes, and keeps the replaced pages in `TMPDIR`. One whose snapshot expires even so fails with that cause. After one failed read of a page, a request's other missing pages fail at once.
- A restart, move, drain, restore or deletion gives every open transaction 5 s, and then expires it even if it is still sending statements.
- Requests share their reads of the log and their failed opens, so the cluster recovers from a store outage or a cold start under a read limit. A server that is stuck in its start no longer hangs its peers, and SIGTERM during an open no longer hangs.
- A server that cannot reach a tenant's owner and standby relays writes through another server.
- A retried restore in place is applied once and reports its own txids. One beside `compact` or `snapshot` no longer fails with "object does not exist".
- The limit on unshipped commits applies to every write transaction, also by `sql_id` or after `COMMIT; BEGIN IMMEDIATE`. In a request that has already committed, a refused write fails with `SQLITE_IOERR`.
- After all three servers of a `replicated` tenant have stopped, one write-ahead log no longer opens it while another server is silent. Start a second server with its disk, or both others, or run `pagefill accept-data-loss`, which keeps the commits of that log.
- `accept-data-loss` refuses while a silent member is running, and applies to one epoch. The server that gets the command takes the tenant over.
- A write-ahead log that is unreadable at the start or mounted late is not overwritten. It supplies its commits after any number of restarts, and damage to its last batch is detected.
- A lost log record is an error whenever a later record, a peer or a local file shows it. Each read of the log's end costs a listing. A handover, and a takeover whose seal carries no write, take one more round trip to the store.
- A missing manifest no longer releases unshipped commits, and a proxy's 200 page with an ETag is not taken for the store's answer.
- `drain` fails while a `replicated` tenant still depends on the server's write-ahead log, as in a store outage or if that log is unreadable or not mounted. On a server that has run before, it reads every tenant's log, and fails if one is damaged.
- In a store outage, a stalled member or a commit of up to 128 MiB no longer stops a `replicated` tenant. Each takeover or change of a replicated group begins with a test write.
- A server without outgoing connections loses its tenants and fails `/health`. A large commit on a busy link moves no tenant. An owner whose PUTs fail only below `layers/` passes the tenant on when a commit of over 4 MiB waits for them.
- A server's record in `nodes/` has a checksum, so a corrupt listing cannot leave a tenant without a successor, or hide a server from `key reload` or `revoke`. A server does not start while the store denies the GET of an earlier release's record.
- A tenant that was purged and created again no longer reports a missing log record.
- A stalled write-ahead log disk no longer grows memory, and two of them no longer block commits.
- An idle `replicated` tenant gets a new group after the loss of its owner and standby, for which witnesses ping owners. A tenant that is being moved gets its witness back, and a busy one gets a loaded standby and can move.

### Local files and the store client

- Whatever is read back from a temporary file is verified. A failed disk write now fails the sort, cursor, snapshot, fork, restore, copy or import, where it could store or send zeroed pages.
- A disk that loses writes never makes a server return an older page, and a restart keeps no page of a commit that the bucket lacks. Point reads of local pages are about a fifth slower. Each server fetches its tenants again after this upgrade.
- A full disk no longer kills a server or keeps a tenant closed, and a stalled disk blocks no read.
- Compacted commits that wait for a stalled disk or a long reader count toward `--page-memory`.
- A merge that lacks disk space no longer stops smaller ones, and shows in `fill_error`, the log and `compaction_failures_total`.
- A large commit in a store outage no longer stops log compaction on a nearly full disk.
- A restore in place, fork or undeletion needs no `TMPDIR` for up to 16 MiB of replayed commits.
- `quota` exits with status 2 if it cannot parse its size.
- A server takes tenants again once its disk recovers, even if the tenant that met the error is idle.
- With slow store reads, `restore` and SQL reads finish although the tenant keeps writing.
- Fills go on while the store throttles up to 5% of reads. `import` and `copy` work on links down to 1 MB/s; a store that never answers fails a large upload after minutes instead of 47 s.

### Backups and copies

- Sustained writes no longer starve `compact`, `snapshot` or `--snapshot-interval`.
- `restore`, `verify` and `copy` of a busy `replicated` tenant no longer fail when PUTs take 2 s.
- Collection keeps a running snapshot of a tenant that another server owns, and large commits that span a change of the group.
- The store's clock follows a step of over a second only after 8 replies agree, so one wrong `Date` expires nothing. Setting the retention always fences an earlier, delayed change.
- The history of a tenant that writes rarely, or whose server died while no client used it, expires on time. `purge` also removes uploads that were in flight, and can be repeated on a reused name.
- `copy` and `verify --all` find tenants by their own objects, and servers repair `tenants/` and `deleted/`. The store must support listings with a delimiter. `tenant_count` of `copy` includes expired names, whose token revocations are now copied.
- `copy` fails a tenant whose source has lost records or gone back, verifies large commits, copies a deletion as soon as it is acknowledged, and shortens the copy's retention only after a round without failures. It accepts a gap that a crash left after a seal, however many epochs ago.
- A time with a zone name that RFC 2822 does not define, such as `CET`, is refused, where it was read as UTC. Use a numeric offset.
- A deletion returns `OUTCOME_UNKNOWN` until the manifest records it, and its server keeps trying.
- A creation refuses a name that has any log record but no manifest, as after an interrupted `copy` of `2c31e40`.
- A listing no longer times out while it receives empty pages, as for the delete markers of a versioned bucket.
- `copy` includes the record of each cutover, before its tenant, and no longer stores a corrupt reply for `cluster/version` or `cluster/keys`. `import`, `fork` and `cutover --undo` refuse a copy until a server has started on it.
- `copy` replaces a record that an interrupted round has left if its length or checksum differs from the source's, and a late upload no longer replaces a later round's record.
- A stopped, delayed or replaced `copy` cannot change a recovered cluster or its successor's work. A copy of a copy can be updated.
- `fork` of a tenant under steady writes no longer fails with "object does not exist" on a slow store.

### Import

- `import` refuses a view or trigger that uses the `rowid` of a view, which fails or means something else in the servers' SQLite. It refuses that of a subquery only where it finds that the statement fails.

### Migration

- `import --follow` ignores a cutover that precedes its start, also if the source's clock is steadily ahead; run `pagefill cutover` again. It delays `Following` if the replica's files disagree about that clock. `cutover` takes about 3 s before it stops the writes, fails unless Litestream reads it or if the WAL exceeds Litestream's `truncate-page-n`, and gets the lock from a writer that never pauses.
- A cutover and an undo refuse a database of SQLite's checksum VFS, which they made unreadable for that VFS.
- The undo of `import --cutover` also refuses while the tenant exists in `--store`, as after a recovery from a copy.
- `import` refuses rows that precede an added column whose default depends on the version of SQLite, such as `TEXT DEFAULT 0.00`, also with comments or in a `CAST`. That includes the rare REAL literals that some versions misround, such as 0.002877, 0.11657 and 1e-250. Run `UPDATE t SET c = c` in the source first. `import` replaces an older version's terms in an FTS5 index of external content, or refuses the index if their text is unknown.
- `import --all` fails for a replica of Litestream 0.3, and warns of other objects that it ignores in a bucket.
- An import fails if a second one has taken over and created the tenant. It could exit with 0.
- Errors and logs omit a password in `--store-endpoint`.
- An interrupted import cancels its last request, and `cutover --undo` does so for one that was killed. `import --all --cutover` fails for an existing tenant whose source accepts writes.
- An import no longer resumes from another replica's rows, and keeps the finished parts of its first upload.
- A cutover rebuilds the indexes of expressions that rows after the first check have left stale. Writes stay stopped while it checks their tables.
- `import` refuses indexes that are damaged or that servers compute or collate differently, and defaults and triggers that need a missing function, module or table. It accepts math functions and directory markers, and leaves no files beside another user's database.
- The list of tenants and `usage` omit a name whose creation has not finished.
- `usage` counts a large cursor or dump as one request, and counts a dump's rows. A read that is repeated after a miss, or by a new owner, counts its rows once.
- A creation that another supersedes returns `TENANT_EXISTS` only once that one has finished, and else `UNAVAILABLE`.
- `import` and `fork` refuse a bucket whose servers are of 0.1.0.

## `2c31e40`

### Replica groups

- Each tenant has an owner, a standby and a witness. A read after a failure asks the witness instead of the bucket, and the first write commits inside the takeover.
- A new standby copies its working set from the owner. Tenant status has `standby_has_hot_pages`, and server status `missing_bytes`.
- New: the `replicated` level, with `pagefill durability`, `pagefill accept-data-loss`, `--wal-dir` and `--wal-size`. Tenants stay at `bucket` until you change them.
- A server that cannot reach the store passes its tenants on and fails `/health`. A slow store moves no tenant, and a starting server waits for it.
- Revocations of ended processes are deleted after 14 days. A process that has had no bucket lease for 7 days exits.
- A lost reply no longer expires other clients' transactions. A retried write never runs in a later tenant of the same name.
- New: `--takeover-timeout` keeps tenants on hosts that stall for longer than 45 ms.
- A tenant's `epoch` also rises when its group or level changes.

### Cluster and credentials

- Servers on a copy of a bucket no longer reach the original cluster. A `--node-id` that a running server has is refused.
- A deleted tenant's tokens do not open the next tenant of that name; issue new ones after the deletion. Tokens of existing tenants keep working.
- `pagefill revoke` revokes a tenant's tokens, and `pagefill key` rotates the cluster key without an outage. SIGHUP reloads the key file and no longer ends the server.
- Tenants move away from full disks, and to added or returned servers. `--rebalance-interval` is now the time between checks, by default 30 s.

### Quotas and usage

- New: a size quota for each tenant, with `pagefill quota` and `size_quota` in `PATCH /admin/v1/tenants/TENANT`.
- New: `pagefill usage` and `GET /admin/v1/usage` rank tenants by CPU time, requests, latency, rows and size. Servers store the counts under `usage/` in the bucket.

### Backups

- New: `restore-points`, `restore-in-place`, `undelete` and `purge`, `copy`, and `verify --all`.
- New: `import` reads Litestream 0.5 replicas, follows them with `--follow` until `pagefill cutover`, moves a file in use with `--cutover`, and takes many databases with `--all`. See Migration.
- `import` refuses a corrupt database, and one that needs a collation, function or module that servers lack.
- Restore points are labeled and expired by the store's clock. Records that a fast clock has labeled restore correctly.
- A missing manifest never releases a fork's layers. `restore`, `fork` and `verify` detect a loss of any number of log records before the last.
- Compaction takes its pages from the owner's file, and runs half as often for a tenant that keeps writing. Opening such a tenant requests 36 log slots, not 18.
- Collection finishes however many records have expired, and covers tenants that no server has open.
- A creation that races a deletion succeeds. One whose result is not known returns `OUTCOME_UNKNOWN`.
- The manifest and the log record are at version 2.

### Pages and disks

- Snapshots have lookup hints and smaller frames. After a failure, a read by index or a list takes one store round trip instead of two, and about a quarter of the bytes with 4 KiB pages. Snapshots are 2 to 14% larger. An existing tenant gains this at its next snapshot. The layer summary is at version 3.
- Requests that wait for the store no longer delay or displace those whose pages are local.
- A full-text lookup on an empty server takes three or four round trips instead of ten, once the tenant has a new snapshot.
- A failed or full disk no longer stops misses or the compaction of the log, and the pages that wait for it stay within `--page-memory`, apart from the largest transaction. A full disk evicts cold pages.
- After a sync fails for lack of space, the pages that it covered are fetched again.
- A large blob in reused pages is read in three round trips, and `auto_vacuum` fetches the pages that it moves together.
- A database of up to 64 KiB is fetched again after a restart.

### SQL

- After a rollback that the client did not ask for, statements fail with `TRANSACTION_ABORTED` until `ROLLBACK`. They used to commit one by one.
- A statement that could not read a page fails with `SQLITE_IOERR`. A cursor that has committed and then loses its results fails with `OUTCOME_UNKNOWN`.
- `--transaction-timeout` and `--max-transaction-size` also bound a request of many transactions. One tenant can use only half of `--max-temporary-size`.
- A read waits only for commits that changed pages it uses. A deferred transaction no longer fails with `SQLITE_BUSY` because of an unrelated commit.
- `ROLLBACK` recovers from `STREAM_EXPIRED`, and a restart no longer fails requests of `@libsql/client` over WebSocket.
- New: `ALTER TABLE ... ALTER COLUMN ... TO` for drizzle-kit, `v1/execute` and `v1/batch` for Django, and `dump`.
- Unpaired surrogates in requests, and schemas with names that are not UTF-8, work.
- A request that would discard a transaction by closing its stream fails with `STREAM_STATE_DISCARDED`: a write without `COMMIT`, a statement prepared before `BEGIN`, or a nested batch. A failed script or `COMMIT` of the Python client no longer lets half a transaction commit.
- A `COMMIT` or outermost `RELEASE` that times out on the write lock or exceeds a limit aborts its transaction, and so does a rollback under `describe` or an integrity check. Savepoints no longer let part of a failed `v1/batch` or transaction commit.
- A write that returns `SQLITE_INTERRUPT` is never applied, and a cursor omits the `RETURNING` rows of a failed write.
- Views of constants, schema pragmas and integrity checks no longer answer from a pooled connection's old caches, and `PRAGMA temp.user_version` stays on its stream.
- `last_insert_rowid` of a result is null until its stream has inserted a row.
- Error messages are cut at 16 KiB and count toward `--max-response-size`.
- A failed or ineffective statement, or a write to a temporary table, no longer makes a deferred transaction conflict with unrelated commits. Such a transaction keeps the schema of its first statement that names a table or a view.
- A lone `PRAGMA auto_vacuum` that needs a `VACUUM` fails. On a new WebSocket stream, a lone `BEGIN` or setting waits for one ping, so that a delayed `close_stream` is noticed.
- `LIKE`, `GLOB`, `json_patch`, and FTS5's `snippet` and `highlight` stop at the statement timeout.
- A tenant may use 7/8 of the `--max-sqlite-heap-size` that other tenants leave. Past that it can still end transactions and drop objects.
- A request is not sent to a fourth server after three have ended while they had it. A statement that is stuck in a function past its timeout loses the write lock, and the later writes of its request fail if it has committed one. A read that leaves stream state counts toward the 256 streams.
- A deeply nested statement fails instead of ending the server, whose threads now reserve 64 MiB of address space each. `instr`, `replace`, `trim`, `unhex` and compiling no longer outlast `--statement-timeout`.
- Cached statements and idle connections no longer keep SQLite's heap full, and a recursive query no longer slows a write on a filling tenant.

### Status page

- It shows a banner and dims its figures as soon as an answer is 3 s overdue. It also shows closed tenants' sizes, the total of failovers, draining servers, witnesses and durability.

### Object store

- Only `NoSuchKey` proves that an object is absent. A proxy's bare 404 or HTML page is retried.
- `serve` refuses a store whose conditional writes are not atomic, or that lacks another requirement, and names the operation. A store without DeleteObjects works.
- Role credentials are refreshed in the background. Connections stay warm on stores that close idle ones.
- Background requests yield to a failover, and slow down smoothly under a rate limit.
- `pagefill store` has optional write and bucket limits, idle timeouts, and the faults of proxies.
