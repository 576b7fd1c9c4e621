# Checking the promises from outside

The check was written without the server code, from the requirements, the design's invariants and the public interface. Product source was read only to diagnose failures and to aim tests. It lives in `crates/pagefill-faults`.

## What is promised, and what checks it

"Harness" is the randomized run (`pagefill-faults run`). Other names are modules of `tests/black_box`.

| # | Promise | Check |
|---|---|---|
| P1 | An acknowledged write survives any crash, also during a fill, with any set of disks wiped | Harness: `LostWrite`, judged again after the whole fleet is wiped; `backup_chain` |
| P2 | A read returns the restore point plus later acknowledged writes: no zeroed, older or mixed page | Harness: `WrongRows`, `RealTimeOrder`, `CorruptionError`; `differential` |
| P3 | An incomplete database uploads nothing with holes | Harness: eager restores during the faults are judged as reads of every row; `fill::snapshot_during_fill_is_whole` |
| P4 | After a crash mid-fill the database stays marked incomplete, under a name that nobody would open | `crashes::killed_fill_…`, `crashes::non_sparse_copy_…` |
| P5 | With the store down, slow or lying, reads wait or fail and writes may be refused; never wrong data | Harness: 13 store faults; `fill` |
| P6 | The filled file is byte-identical to a full restore with the later writes | Every test ends with it; the restore is compared with stock SQLite's file |
| P7 | A commit is revealed only once it is durable | Harness: `UncommittedRead`, also for reads in transactions that later fail; `fill::store_outage_…` |
| P8 | Each tenant is linearizable under any pause or partition | Harness: `RealTimeOrder`, `BrokenIsolation`, `TornTransaction`; `fencing` |
| P9 | A forwarded write is applied at most once; a definite error means not applied | Harness: `DuplicateWrite`, `WrongSequence`, `RefusedWriteApplied`; `fencing::ambiguous_upload_…` |
| P10 | A backup page never overwrites a write; truncation retires backup versions | `fill::late_fill_response_…`, `file_format` |
| P11 | Rotted or torn local pages are refetched or give an error; an old or foreign disk catches up or is discarded | Harness: 4 disk faults; `crashes` |
| P12 | Nothing that a fill, a successor or a fork needs is deleted, with retention at zero | Harness: forced compaction, snapshots and collection; `backup_chain`; `fencing::thawed_owner_…` |
| P13 | A missing backup object is an error, never an older state | `fill::page_absent_…`, `backup_chain::missing_middle_…` |
| P14 | A takeover ends in bounded time against a busy owner; service returns when faults end | `fencing::takeover_…`; harness: every server must serve every tenant within 60 s, and none may panic or exit |
| P15 | Any server accepts any request; SIGTERM and `drain` succeed | Harness |
| P16 | A full disk is visible, loses nothing and recovers; a store that ignores conditions is refused | `resources::full_disk_…`, `fencing::store_that_ignores_…` |
| P17 | Memory and requests do not follow database size or chain length | `resources` |

## Choosing the checker

A general linearizability search (Porcupine, Knossos) is exponential in the number of indeterminate writes, and a fault run makes thousands. It would also have to model one register at a time, which cannot see a read that mixes pages of two moments. Neither was run; the workload was shaped so that no search is needed:

- Every write appends a row to one table, with no unique constraint that could hide a duplicate. The final table is the only possible order.
- A trigger folds the write's id into a preloaded row and rewrites that row's payload and an index on a random key. So each write also changes cold pages and races the fill.
- Every read returns, in the same statement, the length and last id of that table. It must equal the model after exactly that prefix.

What remains is one sort to compare this order with real time. Unit tests feed the checker one bad history for each kind of violation.

## Partitions on loopback

Each server advertises a TCP proxy, and reaches the store through another. All connections come from 127.0.0.1, so a proxy finds the sender by matching the socket's inode against the servers' descriptors, once for each connection and only while a partition is active. Firewall rules would need privileges that CI lacks, and parsing the peer protocol would tie the check to the product. A blocked link holds its bytes instead of dropping them, which also yields requests that arrive long after their sender was deposed or killed.

## Bytes against stock SQLite

Two runs of the same statements do not give the same file: SQLite does not write pages that it frees and does not clear pages that it reuses, so some bytes depend on its page cache. `secure_delete` would remove the difference, but it also removes the unwritten pages that are one of the cases to test. The comparison masks freelist leaves, the tails of trunk and overflow pages, and the unallocated region of B-tree pages. A test shows that two stock runs with different caches agree under this mask and that a changed row does not. The owner's file and the eager restore are compared with no mask.

## Limits

- SIGKILL keeps the kernel's page cache, so no unsynced write is dropped. Damaged and mixed disks approximate a power loss; real ones need `pagefill-faults record` against separate machines.
- The full disk is a file size limit (`EFBIG`, not `ENOSPC`).
- The black-box tests take about a minute with 12 threads, and took 331 s on two shared cores.
- Clients use the HTTP pipeline only, and clocks are not skewed.

## Results

All runs used a development build on a shared 32-core machine at a load average of 30 to 130, a stand-in with 5-30 ms of latency unless noted, four servers and three tenants a cluster, no retention, and a fill capped at 1 MB/s. No history had a violation. Seed 402 stopped at a refused `drain` (below), so its history was not judged or counted.

| Run | Faults | Acknowledged writes | Acknowledged reads | Indeterminate writes | Restores checked | Longest recovery | Duration |
|---|---|---|---|---|---|---|---|
| 8 clusters, seeds 100-107, no torn disks, first workload | 1,042 | 70,261 | 64,722 | 1,596 | 1,268 | 10.5 s | 6.4 min |
| 8 clusters, seeds 300-307, all 31 kinds, commit 98f8f23 | 1,044 | 62,285 | 184,171 | 1,064 | 924 | 5.6 s | 4.3 min |
| 7 clusters, seeds 400-407, 30-80 ms, commit 92d0d8d | 561 | 23,185 | 68,773 | 428 | 782 | 12.8 s | 4.7 min |
| 1 cluster on SeaweedFS, no stand-in faults | 60 | 14,232 | 34,284 | 78 | 72 | 3.6 s | 2.4 min |

Tenants were incomplete in 48% of the status samples of the second run. Its forced maintenance succeeded 1,524 times for compaction, 734 for snapshots and 216 for collection.

## What it found

| Finding | Found by | State when written |
|---|---|---|
| A newer presence file beside older pages and checksums, as a copy of a live directory gives, returned stale rows | Reading the source, then `crashes::newer_metadata_…` | Fixed |
| A lost log record in the middle gave an older state, and `verify` accepted it | Reading the source, then `backup_chain::missing_middle_…` | Fixed |
| Importing a file with a `-wal` reset its schema cookie | `differential` | Fixed |
| A busy tenant's tail is not compacted for up to 4 s after a takeover; a cold open then took 526 requests | `resources::open_after_40000_commits_…` | Reported |
| `compact` fails with 503 on a new owner whose predecessor had just published a snapshot | `differential`, seed 101, in 1 of 32 runs | Reported |
| `drain` is refused if no peer answers one 400 ms probe, probably on a stalled machine | Harness, seed 402 | Reported |

## Can the check fail?

Nine bugs were planted in a scratch copy of the servers, one at a time. The harness ran one cluster with 60 faults against each.

| Planted bug | Caught by |
|---|---|
| Acknowledge before the upload | Harness: `LostWrite` |
| Answer a read before the commits that it saw are durable | Harness: `UncommittedRead` |
| Ignore a rival's record in the commit's slot | Harness: `LostWrite` |
| Retry a forwarded write without looking for its receipt | Harness: `DuplicateWrite` |
| Read without a lease | Harness: `RealTimeOrder`, only once in 60 faults; `fencing::partitioned_owner_…` |
| Let a fetched page overwrite a present one | Harness: `SQLITE_CORRUPT`, no recovery |
| Trust an old disk without dropping changed pages | Harness: `SQLITE_CORRUPT`, no recovery |
| Commit without waiting out the previous owner's lease | **Missed** at first; now `fencing::partitioned_owner_…` |
| Collect seals, and trust free slots below the floor | **Missed** at first; now `fencing::thawed_owner_…` |

The misses had one cause: the servers depose an old owner in several ways, and a test of one mechanism passes through any other.

- The lease bug needs an owner that keeps its standby while a third server takes over. The test and the harness now have that partition.
- The seal bug showed only once the thawed owner was cut off from peers, revocation notices and the manifest. Cutting the first two was not enough.
- The first workload wrote through every server all the time, and a write either deposes an old owner or blocks its reads. Servers now get read-only phases. Half of the reads also skip the newest event, since a read that depends on the newest commit never takes the path that answers without waiting for it.

## Tests that were wrong

- The fill's progress across a kill was measured after a write. A restarted owner's first write waits about 2 s for the previous lease, and the fill completed meanwhile. The test now pauses the fill first.
- Memory for each tenant was first measured over 16 forks with the fill at 1 MB/s. It failed in 2 of 5 runs, on swings of 50 to 100 MB: one fill read of zero pages decodes to tens of megabytes. The limit of 8 bytes a page is unchanged, but the test now uses 48 forks and a negligible fill rate, and measures 2.5 bytes. Separate measurements gave 0.36, 1.2 and 1.7 MB a tenant at 8,000, 530,000 and 1,600,000 pages.
- The reference for a WAL source committed a journal mode change that the servers never make, so its change counter was one ahead.
- The throttling test read the stand-in's counter of rate-limited requests, which does not count injected 503s.

### Independent review of those corrections

Only the memory test has both versions in the history. The other three were corrected before their first commit, so each was judged by what the present test can detect.

| Test | Verdict | Evidence |
|---|---|---|
| Fill progress across a kill | As strict | Pausing first only keeps the tenant incomplete, which the test asserts. A round gains at least 500 pages and may lose 250. With the presence file deleted before each start, it fails in round 1: 9,531 missing pages became 10,114 |
| Memory for each tenant | **Weaker; tightened** | The swings were a product defect, the unbounded decoding of one read, and the correction removed the workload that showed it. Reads now decode in 4 MiB parts. The original test (16 forks, 1 MB/s) then passed 12 of 12 runs, growing by 19 to 59 MB against a limit of about 68 MB. The fill is at 1 MB/s again. The 48 forks stay, because they reduce the noise at the same 8 bytes a page: 69 to 85 MB against about 200 MB in 3 runs |
| Reference for a WAL source | As strict, but a case was lost; restored | Bytes 18 and 19 of the reference are set after the import has been compared with SQLite's file, and no mask grew. The same commit replaced `page_size_4096_matches`, the only differential test of the default page size with a rollback-mode source. Both now run |
| Backoff under throttling | As strict | The new counter counts each request that met the injected fault. The test fails at 0, so a dead counter cannot pass, and at 1,000, below the 2,500 of one request without backoff |

## Final check

A second independent reader compared the manual with the source and repeated the long runs after the last fixes.

### Promises that the manual adds

| # | Promise | Check |
|---|---|---|
| P18 | A pipeline of several transactions survives a failover whole or not at all | **Had none**: the harness sends one transaction a request. Now `fencing::pipeline_of_several_…`. It failed 3 of 3 runs each with a group split over two records and with receipts ignored |
| P19 | An interactive transaction that loses its server is rolled back with `STREAM_EXPIRED` | Harness: `RefusedWriteApplied` |
| P20 | SIGTERM fails no request without stream state | `sigterm_of_the_owner_fails_no_request` in the command line's tests |
| P21 | Safety does not depend on wall clocks, or on unsynced writes | Simulation only |
| P22 | The times and limits in the manual (5 s, 10 s, 12 s, 80 s, request counts) | Compared with the source's constants, not timed |

### Statements that were wrong

| The manual said | The source does |
|---|---|
| A lost log record is detected unless it is last or in a run of over 16 | The proof must lie in the same window of reads. Only a hole in the window's last slot causes another window, so losing its last two slots, or one whose few successors were sent before it was durable, looks like the end of the log. Found by reading and not reproduced. It needs a store that loses acknowledged objects, so the manual was corrected and the code was not |
| SIGTERM fails no request | A stream with state expires, and an open transaction gets 5 s |
| A retry is `OUTCOME_UNKNOWN` only past 2,048 request ids | Also when the response was over 16 KiB |
| The tail is compacted every 12 records | It is checked every second or 48 records |
| The fill holds latency 10% above idle | 10 to 20%, more for a small window |
| The mutation tests are in `pagefill-format` and `-storage` | In `-storage`, `-volume` and `-cluster` |
| Every checker has failed on planted bugs | None is recorded for the differential tests |

### Review of three test changes

| Change | Verdict | Evidence |
|---|---|---|
| Owner and standby from one status in the partition test (1a82789) | As strict | Two reads could name one server for both roles, and the test then cut its entry server off from the store. No assertion or timing changed. Reading without a lease and committing without settling the earlier lease each still fail it in 3 of 3 runs |
| The simulation accepts `SQLITE_FULL` after a full disk (8045314) | **Weaker; tightened** | The cause was the temporary file of `VACUUM`, but the code was accepted from any statement for the rest of the schedule. That would hide a commit that fails on a full disk, which must go on from memory. Only `VACUUM` may now return it. The runs below have the tightened check |
| The simulation retries an import cancelled by a clock 24 h ahead | As strict, for the documented behaviour | It needs both `Superseded` and such a clock earlier in the schedule. The retry fails if the cancelled import left a tenant, its result is audited like any other, and an endless loop meets the 120 s alarm |

### Runs

Release builds on 20 cores of a shared machine, at a load average of up to 120, with data on tmpfs. No history, file comparison or schedule had a violation.

| Commit | Arguments of `pagefill-faults run` | Faults | Acknowledged writes | Acknowledged reads | Indeterminate writes | Restores checked | Longest recovery |
|---|---|---|---|---|---|---|---|
| 3889832 | `--seed 1000 --cluster-count 6 --fault-count 130` | 788 | 38,928 | 120,564 | 802 | 753 | 5.9 s |
| 3889832 | `--seed 1100 --cluster-count 5 --fault-count 90 --first-byte-ms 30-80` | 454 | 22,498 | 72,209 | 443 | 482 | 8.0 s |
| 3889832 | `--seed 1200 --cluster-count 1 --fault-count 80 --store-endpoint URL` (SeaweedFS 4.18) | 80 | 8,664 | 24,282 | 120 | 99 | 5.8 s |
| 1d419a5 | `--seed 1300 --cluster-count 3 --fault-count 70` | 213 | 12,578 | 36,022 | 202 | 145 | 5.1 s |
| 1d419a5 | `--seed 1400 --cluster-count 2 --fault-count 62 --first-byte-ms 30-80`, seed 1400 only | 62 | 2,709 | 8,979 | 48 | 45 | 4.6 s |
| 1d419a5 | `--seed 1401 --cluster-count 3 --fault-count 62 --first-byte-ms 30-80` | 189 | 10,720 | 35,888 | 181 | 153 | 9.0 s |

Each stand-in run had all 31 kinds of fault, and the SeaweedFS run the 21 that need no stand-in. Another 30 restores failed while faults were running; the harness counts those and does not record their errors.

| Commit | Arguments of `pagefill-sim run` | Successful writes | Successful reads | Failed seeds |
|---|---|---|---|---|
| 3889832 | `--first-seed 1000000 --count 20000` | 738,947 | 754,079 | 0 |
| 1d419a5 | `--first-seed 1100000 --count 5000` | 182,300 | 187,075 | 0 |

Two runs stopped for causes outside the product, and were repeated with the same seeds:

- Seed 1200 failed in its first import, before any fault. SeaweedFS had just started and took 14 s to create its first volumes.
- Seed 1401 reported that a frozen server had exited, with signal 1. The harness ran in the background, and its shell exited in that second. A stopped `sleep` gets the same SIGHUP there, so run the harness in the foreground.

SeaweedFS ran as `weed server -ip=127.0.0.1 -s3 -s3.config=FILE`, with an identity for `cli` and each of `server-0` to `server-3`, and the bucket came from `s3.bucket.create -name pagefill` in `weed shell`.

### An open test failure

46 of the 47 black-box tests passed on 1d419a5. In `fencing::ambiguous_upload_…`, a forced `compact` returned 503 while 40% of PUT replies were being dropped. The promises allow that error, but the test requires success. The manifest's PUT gave up after 7.4 s, which matches ten lost replies in a row: each retry is another PUT, whose 412 can be lost too. That is a chance of 1 in 10,000 for each PUT; attempts were not logged. The test is unchanged. Reading the object before a conditional PUT is retried would remove the case, and the store client now does that.

To estimate its rate, the test then ran 120 times, 30 at once, and the failure did not recur. One of those runs failed for another reason: `allocate_address` is unique only within a process, and a server's port answered as another run's stand-in.

## After the last fix

The commit that reads the object after a failed conditional write came after the independent runs above. Its author repeated them on it: `pagefill-faults run --seed 2000` (8 clusters of 130 faults, 80,703 acknowledged writes) and `pagefill-sim run --count 8000` found nothing. A run of the test suite beside that harness failed one test at start-up, on the port collision between processes described above, and was repeated alone.

## After the changes for speed

A third reader, who wrote none of the product, read every change to the product crates since 779834d and repeated the runs.

### Promises that are new

| # | Promise | Check |
|---|---|---|
| P23 | Any server routes to the standby at once, and a write through a server whose route is old has a known outcome | `tests/routing.rs` in `pagefill-cluster`; harness with `--server-count 12 --idle-server-count 10` |
| P24 | A standby that has not loaded yet grants leases, and the loss of its owner then loses nothing | `owner_that_is_lost_soon_after_its_standby_…`, at 16 delays; the faults `kill-standby-then-freeze-owner` and `kill-owner-then-freeze-successor` |
| P25 | An outline or a copied placeholder row never reaches a result | **Had no check from outside.** Now `cold_descents` |
| P26 | Summary version 1 stays readable, also below layers of version 2 | Golden fixtures; the harness, `differential` and `cold_descents` with an `import` by a build that writes version 1 |
| P27 | A record that is sent twice is applied once, and an unchanged manifest counts as freshly read | Harness, on the stand-in and on SeaweedFS |
| P28 | Past the limits on SQLite's heap, temporary files and a transaction's time, only that statement or transaction fails | The product's own tests, and reading |
| P29 | A full queue does not block the transaction that it waits for | **Had none.** Now `commit_is_admitted_…` |
| P30 | A dead server stays listed for 15 minutes, and a live one stays a member | **Had none.** Now `server_that_is_cut_off_…` |

To mix the summary versions, `--binary` and `PAGEFILL_TEST_BINARY` named a script that runs the older build for `import` only.

`cold_descents` first used pages of 1,024 and 8,192 bytes. A temporary counter showed that the first never read an outline: no page outside the trailer had enough bytes below it. With 2,048 and 16,384 bytes the two tests read 92 and 9 outlines, and 14 and 33 placeholders with copied rows.

### What it found

None gave a wrong answer or lost data. Each fix has a test in `tests/routing.rs` that failed before it.

| Finding | Found by | Fix |
|---|---|---|
| The route lookup before a write needed admission. A `COMMIT` through another server, over 300 ms after its last statement, got `OVERLOADED` while 1,024 writers waited for that commit | Reading | An owner answers a lookup without admission |
| Route sweeps removed expired members at ten a second. To a server that has been cut off from its peers for 15 minutes all have expired, and 2 of 6 members were left | Reading | One removal for each refresh of the membership, as before the sweeps |
| A standby's error for the copy of a read failed the request, although the owner was only slow. Copies pile up on a standby that cannot reach the store | Reading, after a run with 13 servers counted 3,417 reads refused as `OVERLOADED`. The harness keeps only the code, so their cause is not proven | The router waits for the first candidate until it has been silent for 400 ms |
| A build that knows only summary version 1 cannot read a newer build's layers, so an upgrade of one server at a time is not safe across a format version | Reading | Not fixed. No format is released yet |

### A failure of the harness

The first run with 13 servers (seed 3100, e39c4c0) failed: a restarting server got no reply from the store for 10 s. The logs show every server stalled for about 10 s after a partition had ended. During a partition each proxied connection read all of `/proc/net/tcp` to find its sender. Servers now keep two connections to every peer, which makes 312, and the shared machine had 23,000 sockets, which took 0.1 s to list. That cause was inferred from these figures and not traced.

One scan now serves every connection that asked before it began, so no result is older than it was. No limit, timing or workload changed. The same seed with the same 31 kinds of fault then passed. The author of that change also ran it, and nobody else has reviewed it.

### Runs before the last changes

Release builds on 10 cores of a shared machine, at a load average of 40 to 100. No history had a violation.

| Commit | Arguments of `pagefill-faults run` | Faults | Acknowledged writes | Acknowledged reads | Indeterminate writes | Restores checked | Longest recovery |
|---|---|---|---|---|---|---|---|
| e39c4c0 | `--seed 3000 --cluster-count 3 --fault-count 100` | 301 | 15,242 | 46,282 | 284 | 292 | 8.3 s |
| Shortly before 586b81a | `--seed 3100 --cluster-count 1 --server-count 13 --fault-count 80` | 80 | 22,249 | 91,972 | 188 | 112 | 9.9 s |
| The same | `--seed 3200 --cluster-count 2 --server-count 12 --idle-server-count 10 --fault-count 70 --first-byte-ms 30-80`, imported as version 1 | 143 | 8,222 | 23,589 | 116 | 153 | 6.1 s |
| 586b81a | Seed 3100 as above, with `--skip-faults` for the two new kinds | 81 | 16,555 | 66,636 | 175 | 126 | 16.2 s |
| Shortly before 26dab08 | `--seed 3300 --cluster-count 1 --fault-count 60 --store-endpoint URL` (SeaweedFS 4.18) | 61 | 7,862 | 22,220 | 66 | 69 | 4.2 s |

### Runs after the last changes

All are of release builds of 3027d25, on 32 shared cores at a load average of 50 to 100, beside the [simulation](simulation.md#after-the-changes-for-speed). No run failed or was repeated.

| Arguments of `pagefill-faults run` | Faults | Acknowledged writes | Acknowledged reads | Indeterminate writes | Restores checked | Longest recovery |
|---|---|---|---|---|---|---|
| `--seed 4000 --cluster-count 8 --fault-count 130` | 1,044 | 49,134 | 150,860 | 1,022 | 947 | 10.4 s |
| `--seed 4100 --cluster-count 1 --fault-count 100 --store-endpoint URL` (SeaweedFS 4.18) | 100 | 23,682 | 58,746 | 158 | 141 | 9.2 s |
| `--seed 4200 --cluster-count 3 --server-count 12 --idle-server-count 10 --fault-count 70 --first-byte-ms 30-80`, imported as version 1 | 213 | 13,152 | 36,434 | 118 | 200 | 7.2 s |
| `--seed 4300 --cluster-count 6 --fault-count 100 --first-byte-ms 30-80` | 603 | 29,337 | 99,141 | 620 | 563 | 8.3 s |
| Seed 3100 with 13 servers and the 31 earlier kinds | 81 | 22,789 | 75,717 | 174 | 71 | 6.6 s |

The other stand-in runs had all 33 kinds of fault, and the SeaweedFS run the 23 that need no stand-in. Another 47 restores failed while faults were running; their errors are not recorded. Seed 3100 had no read refused as `OVERLOADED`, against 3,417 before the router's fix, though the two runs met different loads on the machine.

The 49 black-box tests passed, and `cold_descents` also with `PAGEFILL_TEST_SEED` at 10, 20, 30, 40 and 50. So did the 38 tests of `cargo test --release -p pagefill-model`; the models have not changed, and do not include the route lookup or the delayed loading of a standby.

The shared scan of sockets (`586b81a`) was read by a second reviewer who did not write it. A call uses only a scan that began after it, so it sees the same sockets as before, and no limit, timing or workload changed.

One change to the scheduler, `4151d08`, came after the independent runs. Its author repeated `pagefill-faults run --seed 5200 --cluster-count 8 --fault-count 50` on it (29,708 acknowledged writes, longest recovery 6.1 s) and 3,000 simulation seeds, without a violation.

## After the tenants' windows and the stall budget

A fourth reader, who had written none of the product, read every change to the crates from 3027d25 to 1d5733f, other than the benchmark's, and repeated the runs. The changes add no promise. They bear on P5 and P14 (waits end), P6 (restore) and P28 (the heap limit). That reader also wrote the fixes below, which nobody else has reviewed.

### What it found

None gave a wrong answer or lost data. Each fix has a test that failed before it.

| Finding | Found by | Fix |
|---|---|---|
| Each copy of a stalled read took a token, but the retry needs all copies to fail, so a few tokens retried nothing. In the network model, after an earlier outage had emptied the budget, 70 of 70 reads on dead connections failed at 10 s although the store was back after 2 s | Reading | The copies share one token. All 70 finish in 3.5 s, against 3.3 s without a budget |
| A lost wake-up: queueing a request advances the start time of a tenant that was skipped for its full window, and the waiter that became first was not notified. The lane then waited for an unrelated event, or 30 s. In 100 random runs of the model it caused no pause over 0.5 s | Reading | Queueing a background request notifies the first waiter |
| `drain` was refused with "no other server is up" after one round of pings, which a peer's recorded silence can end at once. Each harness failure directly followed a partition; the pings were not traced. Seed 402 had met this refusal before | Harness, seeds 6001, 6204 and 6300 | Silent peers are asked again for up to 5 s |

One cost of the stall budget remains. With the budget emptied by an earlier outage, 500 reads and connections that are dead for 5 s, 154 reads fail at their 10 s timeout in the model. Without a budget all finish, in 9.3 s. P5 allows those errors.

Reading found no defect in the suspension of duplicates, the writeback of a restore, the unmapping of checksums or the heap limit.

### Review of the test changes

| Change | Verdict | Evidence |
|---|---|---|
| Third copies | **Weaker; tightened** | The counts stayed exact, but the pause fell from 60 s to 30 s, before the first token returns, so nothing checked the refill. It is 60 s again, and expects 16 and then 1 |
| Equal shares | Stricter | The same limit and workload, with seeds 1 to 4 in place of 1 |
| Link of the network model | As strict | Every byte still crosses both links, abandoned or not |
| Link of the stand-in | **Softer in one case; restored** | A reply that was abandoned while queued on the shared link no longer crossed the client's: 0 s of link time for 10 MB at 20 MB/s, in place of 0.5 s. Benchmarks of 1ce117f to 1d5733f with both caps ran with that discount; its effect on them was not measured |

### Runs

Release builds on 32 cores, with the four runs and the simulation at once, at a load average of about 200. The code of 353d988 has every fix but that of `drain`. A failed cluster stopped at the refused `drain`, so its history was neither judged nor counted. No judged history had a violation.

| Commit | Arguments of `pagefill-faults run` | Faults | Acknowledged writes | Acknowledged reads | Indeterminate writes | Restores checked | Longest recovery | Failed seeds |
|---|---|---|---|---|---|---|---|---|
| 353d988 | `--seed 6000 --cluster-count 8 --fault-count 130` | 915 | 40,027 | 126,208 | 914 | 992 | 9.5 s | 6001 |
| 353d988 | `--seed 6100 --cluster-count 1 --fault-count 100 --store-endpoint URL` (SeaweedFS 4.18) | 100 | 6,330 | 21,480 | 150 | 135 | 4.8 s | None |
| 353d988 | `--seed 6200 --cluster-count 6 --fault-count 100 --first-byte-ms 30-80` | 505 | 19,447 | 60,832 | 522 | 550 | 9.1 s | 6204 |
| 353d988 | `--seed 6300 --cluster-count 2 --server-count 12 --idle-server-count 10 --fault-count 70 --first-byte-ms 30-80` | 70 | 4,051 | 12,794 | 59 | 95 | 7.1 s | 6300 |
| a4058e3 | `--seed 6000 --cluster-count 8 --fault-count 130` | 1,046 | 43,696 | 130,059 | 1,006 | 1,338 | 12.1 s | None |
| a4058e3 | `--seed 6101 --cluster-count 1 --fault-count 100 --store-endpoint URL` (SeaweedFS 4.18) | 100 | 7,635 | 22,563 | 126 | 146 | 4.4 s | None |
| a4058e3 | `--seed 6200 --cluster-count 6 --fault-count 100 --first-byte-ms 30-80` | 604 | 20,538 | 64,609 | 626 | 778 | 9.6 s | None |
| a4058e3 | `--seed 6300 --cluster-count 2 --server-count 12 --idle-server-count 10 --fault-count 70 --first-byte-ms 30-80` | 141 | 8,282 | 23,266 | 138 | 230 | 11.5 s | None |

The stand-in runs had all 33 kinds of fault, and the SeaweedFS runs 23. Another 66 restores failed while faults were running; their errors are not recorded.

| Commit | Arguments of `pagefill-sim run` | Successful writes | Successful reads | Failed seeds |
|---|---|---|---|---|
| 353d988 | `--first-seed 4000000 --count 30000` | 1,106,771 | 1,127,141 | 0 |
| a4058e3 | `--first-seed 4100000 --count 8000` | 296,097 | 302,945 | 0 |

The harness's tenants are about 9 MB and its links have no cap, so it reaches neither the unmapping between syncs (over 524,288 pages) nor a queue on a store link. Its data was on tmpfs, where writeback does nothing.

## After the replica groups

The reader wrote none of the servers' code, and worked from the brief and docs/guarantees.md. The protocol's source was read to aim tests and to plant bugs. [fault-workloads.md](fault-workloads.md) describes the new workloads, what they find on 5647c01, and the planted bugs.

### Promises that are new

| # | Promise | Check |
|---|---|---|
| P31 | After a rollback that the client did not ask for, nothing of the transaction commits | Harness: transactions that go on after errors |
| P32 | A definite error from a cursor, a creation or a deletion means not applied | Harness; `lost_replies` |
| P33 | A write never runs in a later tenant of the same name | Harness; `lost_replies` |
| P34 | A fork keeps every row of its deleted sources, also under stray 404s | Harness: the chain of forks |
| P35 | A restore by timestamp does not depend on a server's clock | Harness, to within 2 s, or 2.25 s at `replicated` |
| P36 | One server without the store, or with a failed disk, keeps no tenant down | Harness, under three kinds of traffic; `availability` |
| P37 | After faults, groups are whole again, and memory, descriptors and objects are within bounds | Harness |
| P38 | A `replicated` commit is synced on three disks or is in the bucket | `replica_groups`; every kill in the harness drops the write-ahead log's unsynced writes |
| P39 | It survives the loss of any two disks, whether they return empty or old | Harness; `replica_groups`, for each surviving role |
| P40 | With all three lost, requests, `restore` and `fork` fail and name the remedy | `replica_groups` |
| P41 | The level can change under load, and after a change to `bucket` the bucket alone holds everything | Harness, `--durability switched` |
| P42 | A hot read after a failure needs no store request, and a commit in doubt holds back only reads that depend on it | `replica_groups`, with the tenant's store requests stalled or failing |
| P43 | A restore in place or an undeletion is applied exactly once | Harness, `--undo` |

### Runs

Development builds on a shared machine of 32 cores, on tmpfs, at a load average of up to 220. No check failed. The 69 black-box tests passed on f4c392c beside these runs.

| Commit | Arguments of `pagefill-faults run` | Faults | Acknowledged writes | Acknowledged reads | Indeterminate writes | Restores checked | Deletions | Longest recovery |
|---|---|---|---|---|---|---|---|---|
| f4c392c | `--seed 300 --cluster-count 6 --fault-count 110 --durability bucket,replicated,switched` | 664, of all 50 kinds | 36,909 | 133,914 | 768 | 933 | 983 | 11.2 s |
| f4c392c | `--seed 310 --cluster-count 2 --fault-count 100 --server-count 3 --row-count 5000 --durability replicated,bucket --first-byte-ms 30-80 --undo -- --retention 1h --fill-mb-per-s 1` | 202 | 16,017 | 63,389 | 230 | 249 | 289 | 3.9 s |
| f4c392c | `--seed 320 --cluster-count 2 --fault-count 110 --row-count 5000 --durability replicated,switched`, with 20 kinds aimed at members, links and disks | 221 | 17,386 | 57,918 | 331 | 210 | 362 | 5.8 s |
| 2efc28e | `--seed 200 --cluster-count 3 --durability bucket,replicated,switched` | 393 | 32,317 | 117,449 | 485 | 390 | 618 | 9.6 s |
| 2efc28e | As the second row, with seed 210 and 130 faults a cluster | 263 | 18,937 | 72,519 | 306 | 279 | 311 | 4.1 s |
| 2efc28e | `--seed 220 --cluster-count 2 --server-count 7 --idle-server-count 4 --row-count 5000 --durability replicated,bucket` | 263 | 42,253 | 130,851 | 196 | 321 | 630 | 4.5 s |

In the first run, 77 faults were held until every other server answered. That took at most 8 s after the 3 s for which leases are left to expire. Servers had at most 343 MiB and 667 descriptors after a recovery. Eleven restores failed during faults, each with an error that named its cause. The second run made 145 restores in place and 28 undeletions.

Two earlier runs on the groups failed: one lost all three disks of a group, and one restored by timestamp inside a batch. fault-workloads.md has both, with the changes to the harness. The protocol's author reviewed both changes, and one to `fencing::thawed_owner_…`, which now accepts the deposed owner's unacknowledged write before or after the successor's.

### Not checked

- The limits of 10 s, 60 s and 128 MiB on how far the bucket may be behind. No fault lasts that long.
- That a change of level fails no request. The harness checks only that no answer is wrong.
- A server that starts while the store misbehaves, a suspended host, WebSockets, tokens, rolling upgrades, `copy` and imports from Litestream.
- Any S3 server but the stand-in.
- A disk that is rolled back by less than 2 s while both other members are lost. The manual excludes it.

## After the standby, overload, commit, bill and cold-path changes

The reader had written none of the servers' code. It read the protocol crate, the cluster's write-ahead log, shipping, group, takeover, routing and settings, the storage crate's undo, copy and collection, the Litestream import and the SQL front end. It then ran scripted clients against real processes, read every commit after 7bc43ec, and repeated the long runs. It also wrote the fixes below, which nobody else has reviewed. [prior-art.md](prior-art.md#recovery-of-a-replicated-log) has the comparison with celld and Neon.

### Promises that are new

| # | Promise | Check |
|---|---|---|
| P44 | A `replicated` tenant opens when any member returns with its disk, also after a start without it | **Had none.** Now `replica_groups::disk_that_returns_…` |
| P45 | The bucket is at most 60 s or 128 MiB behind, and until then writes go on without it | Script only |
| P46 | `copy`, `verify`, `fork` and `restore` work whenever a member's log survives | **Had none for an idle tenant.** Now `idle_tenant` |
| P47 | After `revoke` or `quota` succeeds, no server accepts the token or the growth, through a failover | CLI tests; `idle_tenant`; script |
| P48 | After a rotation, no server accepts the retired key's tokens | CLI tests. **A server that missed it had none**; now `server_with_no_key_…` |
| P49 | A cutover loses no write, or fails and names the remedy | CLI tests; real Litestream in `tests/clients`; script |
| P50 | A slow store moves no tenant, and a server whose writes fail keeps none down | Simulation: `store-overload`, `store-cutoff` |
| P51 | A merge that takes pages from the owner's file stores the same bytes | `volume::merge`; every audit of the harness and the simulation |

### What it found

Findings 1 to 6 were reproduced on real processes, and each of their fixes has a test that failed before it.

| # | Finding | Why our checks missed it | Fix |
|---|---|---|---|
| 1 | **Lost writes.** All three members are killed, and start once without their disks, as with an unmounted volume or a forgotten `--wal-dir`. The error advises starting one with its disk. That start judged the intact log old, since the empty start had replaced its mark, and overwrote it. Five acknowledged commits were gone | Every disk fault was permanent: a disk was wiped or rolled back, and never came back | ec07de4: the mark keeps the positions of missing logs |
| 2 | **No end.** An idle `replicated` tenant loses its owner and standby. Nothing reopens it, so `copy`, `verify`, `fork` and `restore` fail until a client sends a query | Every test queries its tenant after a fault, and a recent commit in a log causes a takeover by itself | 68fa614: after 2 s they ask four servers, through the bucket, to take over |
| 3 | `revoke` and `quota` returned 503 during every failover of a member. For the idle tenant of finding 2 that lasts until the dead servers' records expire, at both levels | The tests changed the setting before the kill, and one asserted the 503 | 68fa614: they cause the takeover and wait up to 15 s. They now also wait for groups that are not fenced yet |
| 4 | **A leak.** A server that was down during a key rotation started as healthy and accepted the retired key's tokens. It took `bucket` tenants from peers that it could not call, which stalled writes for 7 s, and advised `accept-data-loss` for healthy `replicated` ones | The rotation test had every server up, and only a reload compared keys | 7270ed0: a start tries its keys on up to 8 members, and fails if most of those that run in this bucket reject them |
| 5 | **No end.** The standby can read the bucket and not write it, and the owner dies. No write succeeded in 70 s, at either level. The standby chose itself as its successor, and a candidate with no commit was not watched | The simulation gave that fault to the owner only | a391bcf: 6 to 11 s. Before it, 18 of 150 seeds of `store-cutoff` fail with the fault allowed; after it, none |
| 6 | A replica that lacks pages was reported as a corrupt database, with the advice to run `.recover` | The test's lost commit added no page | d7b64c0: the error names `import --cutover` |
| 7 | A refused duplicate's `Leave` replaced the running server's record on its peers, until their next listing. It came with 60e25ca | It needs the record to be read before it is deleted; an existing test failed on it once | A sender that is leaving adds no record. Its unit test was not run against the old code |

Finding 6 came from Litestream 0.5.10 itself. With 200 commits a second of 3 kB, on a machine at a load average of about 200, its replica was damaged in 7 of 7 runs, without any `litestream sync`. In the 5 runs that tried it, `litestream restore` failed too. The import refused every one, and in those 5 `import --cutover` then finished; the 4 that were compared lacked no row.

For finding 1, a new log id for each empty start would also keep an unreadable log from being overwritten, but would leave 128 MiB of files each time. For finding 2, a sweep by each server would need no request, but would read every closed tenant's log. For finding 4, refusing whenever no peer answers would also stop a server in a partition, and would add 4 s to every start after a full outage. None of these was built.

### Scripts that found nothing

They ran on 7bc43ec, with three or four servers on loopback. They are not in the repository.

| Run | Result |
|---|---|
| `replicated`, with the store down or stalled for 75 s | Writes were acknowledged for 57 s and then refused, and reads went on. Nothing was lost, also after a kill of all three with two disks wiped |
| The same with writes of 1 MB | Refused after 134 of them; one disk then supplied all |
| 60 changes of level through the CLI and the API, under autocommit writes and interactive transactions | 1,967 writes, and no failed request |
| SIGTERM of all four servers at once, then every disk wiped | Nothing was lost. Requests in flight keep the last server up for 15 s |
| `revoke`, `quota`, `delete`, `undelete`, `copy` and `usage` at once, through the CLI and the API, with an owner killed every 3 to 9 s; 120 s at `bucket` and 180 s at `replicated` | 103 revocations, 393 quota cycles, 99 undeletions, 31 copies and 19,088 acknowledged writes. No wrong result; only finding 3 |
| `@libsql/client` over WebSocket, with pipelined transactions, 10 kills or pauses and a revocation, at both levels | 5,508 transactions, none torn or lost; all 884 requests after the revocation were refused |
| A key rotation with kills between its steps, at both levels | Only requests to a killed server failed |
| A start under each of 13 store faults | It serves, or exits with the cause, and starts afterwards |

### Operator features without a test

| Feature | No test in the repository covers |
|---|---|
| Restore in place | Nothing: both levels, under load and after a failover |
| Undelete | The CLI under load or a failover. The harness's `--undo` has both, through the API |
| Import with cutover | A failover or the `replicated` level during it. The import needs no server, and has no admin API |
| `copy` | A failover during a round. It has no admin API |
| Revocation | `replicated` on real processes; an open WebSocket through a failover |
| Key rotation | A failover, or `replicated` |
| Quotas and usage | A change of quota during a failover on real processes |

### Review of the commits and test changes

| Change | Verdict | Evidence |
|---|---|---|
| Merges from local pages (518bb38) | Sound | A page is taken only under the file lock, if the base's layer for it is the merged one, and with its checksum. A wrong cached page would now reach the backup, so a filled file and a restore are no longer independent; the comparisons with stock SQLite and the models still are |
| A follower's read before its confirmation (d30fed4) | Sound | The result counts only if the generation and txid before the run equal the confirmed ones. An aborted run can commit nothing |
| Pages from the owner (f29e0e2) | Sound | The rule for versions is unchanged, and a batch from before a restore in place is refused |
| Deletion of old revocations (60e25ca) | Sound | They go after 14 days, and a process without a lease for 7 never votes again |
| Scan of 50,000 pages (8365c0d) | Stricter | 50,000 pages in place of 40,000, with the same limit on requests |
| Missing middle record (3b2306d), cold descents (90978f2) | As strict | They prevent a compaction, and a complete fill, that would have made the test void |
| `--takeover-timeout 3s` in tests (ff43a99) | As strict in their assertions | The fencing tests that freeze or partition an owner keep the default, and so does the harness. The client tests no longer run with the default |
| The quota test's 503 (68fa614) | Changed by this reader | It now requires that the silent owner is replaced before the command returns. No test reaches the 503 after 15 s |
| The golden `wal-v1/mark` (ec07de4) | Replaced by this reader | The format is unreleased, and gained a field. The log files are unchanged |
| A moving tenant's time without a standby (e3c1256) | **Weaker; restored** | The limit went from each tenant's total to each epoch's. 291a262 bounds the total again |
| Pipelined replicated entries, decoding outside the lock, the new framing (fc120a2, ea31961, f8e5ccf) | Sound | What makes an entry durable is unchanged, decoded changes are keyed by layer id, and the golden fixtures still match |
| The same duplicate's `Leave` (f3673e4) | Sound | It fixes finding 7 a second way, and landed at the same time. Either fix is enough |
| A fill that writes without staging (b1d1318) | Sound | Pages are selected under the file lock by the same rule as before |
| A write that leaves a former owner (eac74bb) | Sound | It ends as `Interrupted`, so the retry looks for its receipt |
| A server whose GETs alone fail (008de52), and hedges by each owner's round trip (1d6a628) | Sound | They decide only who is asked and when. This check had found that such a standby blocked a failover for all 40 s of its fault; the same script now recovers in 1.0 s at `bucket` and 4.4 s at `replicated` |

### Runs

Release builds on 20 of 32 shared cores, on tmpfs, at a load average of 70 to 270. Each run drew all 50 kinds of fault. No judged history had a violation. **One cluster failed the bound on memory**; see below.

| Commit | Arguments of `pagefill-faults run` | Faults | Acknowledged writes | Acknowledged reads | Indeterminate writes | Restores checked | Deletions | Longest recovery |
|---|---|---|---|---|---|---|---|---|
| 85beed4 | `--seed 8000 --cluster-count 6 --fault-count 100 --durability bucket,replicated,switched` | 604 | 29,327 | 94,920 | 670 | 958 | 916 | 5.9 s |
| 85beed4 | `--seed 8100 --cluster-count 3 --fault-count 80 --row-count 5000 --durability bucket,replicated,switched --first-byte-ms 30-80 UNDO` | 242 | 12,296 | 46,529 | 270 | 374 | 293 | 8.0 s |
| 85beed4 | `--seed 8200 --cluster-count 2 --fault-count 90 --server-count 10 --idle-server-count 6 --row-count 5000 --durability replicated,bucket --first-byte-ms 30-80` | 180 | 14,752 | 49,668 | 205 | 300 | 207 | 6.3 s |
| 85beed4 | `--seed 8300 --cluster-count 3 --fault-count 100 --server-count 3 --durability replicated,switched,bucket --first-byte-ms 30-80` | 301 | 24,796 | 98,353 | 336 | 382 | 377 | 5.9 s |
| 85beed4 | `--seed 8400 --cluster-count 2 --fault-count 90 --server-count 6 --row-count 5000 --durability replicated,switched UNDO`; **seed 8400 failed** | 104 | 24,514 | 79,871 | 112 | 118 | 261 | 6.1 s |
| 1d6a628 | `--seed 8500 --cluster-count 6 --fault-count 70 --durability bucket,replicated,switched` | 421 | 26,335 | 87,346 | 462 | 540 | 672 | 5.0 s |
| 1d6a628 | `--seed 8600 --cluster-count 2 --fault-count 60 --server-count 7 --row-count 5000 --durability replicated,bucket --first-byte-ms 30-80 UNDO` | 120 | 12,373 | 53,635 | 146 | 151 | 165 | 8.5 s |

`UNDO` is `--undo -- --retention 1h --fill-mb-per-s 1`. Some restores and forks failed during faults, each with an error that named its cause; most met corrupt bodies.

| Commit | Command | Result |
|---|---|---|
| 85beed4 | `pagefill-sim run --first-seed 8000000 --count 10000` | No failed seed; 371,790 writes, 391,391 reads and 1,337 restores in place |
| 1d6a628 | `pagefill-sim run --first-seed 8100000 --count 4000` | No failed seed; 148,683 writes and 156,359 reads |
| 85beed4 | `pagefill-model search` | 33 scenarios and 16,619,589 states, with no counterexample. The protocol has not changed since 7bc43ec |
| 85beed4 | The script of operator features, 120 s at each level | 78 revocations, 287 quota cycles, 80 undeletions and 24 copies under kills. No wrong result, and no 503 |

### The failed bound on memory

After 14 faults of seed 8400, one server stayed above the bound of 512 MiB for all 60 s, and ended at 829 MB with a peak of 879 MB. It owned one `replicated` tenant of 3 MB with 16 KiB pages, at about 100 commits a second. It had owned it through 18 s of a throttling store, and had held a second tenant for 4 s. No other run had a server above 320 MiB after a recovery. **The cause was not found, and nothing was changed.** These runs were for diagnosis only:

| Experiment | Result |
|---|---|
| The first 14 faults of the seed again, on 85beed4 and on 7bc43ec | Not reproduced: at most 259 and 300 MiB. A seed fixes the kinds of fault, and not their timing |
| The harness for 110 s with no restart | The owner of that tenant reaches 372 MiB, and 357 on 7bc43ec. With `MIMALLOC_PURGE_DELAY=0` it reaches 175 |
| 20,000 commits to a tenant of constant size | With that variable, level at 92 to 121 MiB, and at 82 to 111 on 7bc43ec; without it, 174 rising to 228. So no commit leaks |
| A growing tenant with 16 KiB pages, at 380 commits a second of 20 kB | The owner and one peer reach 680 and 720 MiB, and have 326 and 545 after 12 idle seconds; with the variable, 238 and 404 |

So the growth is not new, and about half of a busy server's memory is freed memory that the allocator keeps. The likeliest explanation is a peak from the backlog during the throttling, which was then kept. That is a guess. The figure is within the sizing in docs/operations.md, which allows `--page-memory` under heavy writes.

### Open

- The memory above.
- In the run of 10 servers, one `wipe-owner-and-standby` took 35.5 s until every server answered, against a limit of 60 s, at a load average of up to 270. No other fault took over 12 s. The harness keeps no files of a run that passes, so it was not diagnosed.
- In one of three runs of the constant-size tenant, its status named no loaded standby during 90 s of 220 commits a second, and named one once it was idle. It was not diagnosed.
- By reading: a server outside the group that misses a revocation's message can answer a read for the revoked token for up to 2.5 s, until it reads the manifest again.
- A running server that misses both reloads of a rotation keeps the old key. `key reload` names it and exits with status 1.
- Not checked: the 10 s by which the bucket may be behind while it is reachable, a suspended host outside the simulation, rolling upgrades on real processes, and any S3 server but the stand-in.

## After the majority lease, the keys' deadlines and early answers

An independent reader checked e4f45971 to c96a4676 against `docs/guarantees.md` and `docs/failover.md`.

### Promises that these changes add

| # | Promise | Check |
|---|---|---|
| P52 | Two members that are lost, paused or cut off confirm no read after their successor's first commit, also beside `0fdca77` | Harness, with faults of two members; `partitioned_pair_reads_stale_rows.py`; simulation: `suspends` |
| P53 | Any client's read settles a driver's `OUTCOME_UNKNOWN` | Request model; simulation: `keys`; harness with `--failover-clients` |
| P54 | After `NOT_APPLIED`, no copy of the key is applied | **Had none during a seal**; now `keys::settlement_during_…` |
| P55 | No key runs again, and no transaction is replayed, after a deletion or a restore in place | `keys::key_from_before_…`; simulation: `undo`, `recreation` |
| P56 | An early answer shows nothing of a commit that can be lost, except through its generated rowids | Simulation: `transactions`. **Had none for REPLACE**; now `verification::replace_with_…` |
| P57 | A rolling upgrade and its rollback keep every promise | `pagefill-faults record` and `run` on mixed clusters; `tests/cases/upgrade` |

### What it found

| # | Finding | Why our checks missed it | Fix |
|---|---|---|---|
| 1 | **A wrong answer.** When a seal won, the machine carried over only entries with a later txid. An entry without pages has the txid of the one before it, so a settlement that was submitted during a takeover or a change of group was dropped. On an idle tenant its key then got no answer, as the large run saw. After the next commit the owner took the record for durable and answered `NOT_APPLIED`, and a late copy then ran | The model's entries all have pages, and its request models have no seals. In the simulation it needs a late copy within the deadline, after a settlement within one seal | A seal counts the entries that it holds, and all others are carried over |
| 2 | **A dirty read.** A pending commit deletes a table's last row. SQLite gives its rowid to the `INSERT OR REPLACE` of an open transaction. The verifier forced that rowid, which deleted the row from the durable state too, so a `SELECT` showed the deletion at once. After a kill the row was back. Found by reading, and reproduced on real processes | No test's predecessor deleted the last row before a REPLACE | Rowids are forced only above the table's largest |
| 3 | Seed 9150040 of `recreation` reported `UnsentWriteApplied`. The test was wrong: a copy with an opaque key waited in a paused server until after its client's unknown outcome, and ran once in the name's next tenant. It had not run in the deleted one, so the manual allows that | The next tenant's history got only the writes whose clients still waited | It gets every write that no read can settle yet. One that has run in the deleted tenant is still a violation |

For finding 1, keeping every entry with the head's txid would also keep the seal's last entry with pages. A flag in each entry would change the peer messages. The model check still has no entry without pages.

### Runs

Development builds of c96a4676, before those fixes, on tmpfs at a load average of 100 to 420. No history had a violation. Each `run` had `--busy-machine --row-count 5000 --first-byte-ms 30-80`, so the limits on recovery times were not checked. `PAIRS` is `--faults` with 14 kinds: freezes, partitions and kills of members, and held, late and slow store requests.

| Run | Faults | Acknowledged writes | Acknowledged reads | Indeterminate writes | Longest recovery |
|---|---|---|---|---|---|
| `--seed 9100 --durability bucket,replicated PAIRS --failover-clients`, 2 clusters | 140, and 447 of clients' links | 12,295 | 39,973 | 101 | 2.5 s |
| `--seed 9200 --durability bucket,replicated PAIRS`, 2 clusters | 140 | 8,725 | 37,073 | 117 | 4.7 s |
| `--seed 9300`, the same and `kill`. All servers start as `0fdca77`, one stays so, and each other restart takes the new release with a probability of 3/4 | 182 | 10,024 | 39,751 | 140 | 8.8 s |
| `--seed 9400 --durability bucket,replicated,switched --failover-clients UNDO`, 3 clusters, all kinds | 271, and 1,133 of clients' links | 31,719 | 107,824 | 305 | 3.1 s |
| `record` with three tenants at both levels. Three of five servers are upgraded and rolled back, and then all are upgraded. Between the steps, two members of a group are killed, frozen or cut off: 11 old pairs, 9 mixed and 10 new | 30 | 19,286 | 59,071 | 52 | |

All 17 cases of `tests/cases/upgrade` passed. The simulation ran 2,500 schedules with about 84,000 acknowledged writes and 87,000 reads, and only the seed of finding 3 failed. From seed 9100000, in steps of 10,000, they were 300 of `transactions`, 300 of `keys`, 100 of `server-loss`, 200 of `suspends`, 200 of `undo`, 100 of `recreation`, 100 of `lost-routers`, 200 of `power-failures`, and 1,000 of drawn profiles.

With the fixes (0154cca7, d7bb7e61), 800 further schedules passed: 200 of `keys` from seed 9200000, 100 of `power-failures` from 9210000, and 500 of drawn profiles from 9220000. Each fix's tests fail without it.

### Do the tests of 2bb38598 fail without its checks?

One build had 22 checks that an environment variable disabled one at a time. Each ran against the cluster's `keys` tests and the CLI's `driver::replay` tests, and the notices' checks against the request model. The simulation was not run on them.

| Disabled check | Fails |
|---|---|
| A position before the tenant's first epoch; a found key from before a discontinuity; a key without a position; an undeleted tenant's timestamp; the archive at a deletion; an earlier tenant's archives | `key_from_before_a_deletion_or_restore_…` |
| The deadline at the start of a copy, or at its commit | `timed_write_does_not_commit_after_its_deadline` |
| The erasure of responses; the later sweep | `purge_erases_…` |
| The replayed baton, in the client or the server | `transaction_is_not_replayed_…` |
| A notice's renewal | `peers_confirm_reads_long_after_…` |
| A notice's expiry; a timed writer's wait for it; its bound by running writers | The request model only |
| A key from before a restore that only the manifest has | **None** at first; now `key_from_before_…` also replaces the servers |
| The client's wait until 2 s after the deadline | **None.** `read_of_another_client_…` shares one clock with its server, so the deadline alone refuses the late copy |
| A router's retry without a key across a restore; the empty pipeline that replays a transaction of cursors; `may_have_run` for an application's refused key; the responses in a deleted tenant's last archive | **None** |

### The count of a first round's reads

e4f45971 took the least of three counts, so a second round in two of three runs passed. The test now stalls every read, and waits until a runtime with a paused clock is idle, which it is once the first round is sent. After the release, the statement must run without run-ahead, with no further read and no wait. No bound changed. With one page left out of each round, all 8 tests that use it fail. They passed 10 of 10 runs on the busy machine.

## After the work on the seconds after a loss

An independent tester read the product's commits from a657a6ed to 69eea0c4, apart from 56f930ce, a9badebb, 6c8ae69f and the two reverts, and recorded histories on five builds. **No acknowledged write was lost, no answer was wrong, and no file differed from its restore.** The check found one open bug, which costs availability.

### Promises and their checks

The harness has only Rust clients and small transactions. So `tests/cases/replication/driver_history_check.py` ("drivers") runs DB-API, `pagefill.aio`, SQLAlchemy, Django and the C library directly, and Knex and `@libsql/client` (HTTP and WebSocket) through the proxy. Its checker replays the commits on stock SQLite. Every result must equal the replay's, and each read or failed transaction must hold in one state that real time allows. So the statements can be any deterministic SQL, such as a schema change. Driver timeouts of 0.15 to 60 s produce unknown outcomes.

| Promise | Check |
|---|---|
| An acknowledged write is durable at both levels, also during a fill | Harness, with all 54 kinds of fault; drivers. Each kill drops the write-ahead log's unsynced writes |
| Each tenant is linearizable, and an error other than `OUTCOME_UNKNOWN` means not applied | The same. Drivers counts the commits in flight at each fault |
| A driver applies a write once, replays a transaction only with equal results, and a read settles its unknown outcome | Drivers; harness with `--failover-clients`; `tests/clients/test_transfers.py`, which loses the owner between writes, during `COMMIT` and before its response, under the ORMs and Rust |
| An open transaction sees nothing of a commit that can be lost | `early_answer_check.py`: random pairs of transactions while the store stalls |
| Nothing with a hole is uploaded; `restore`, `fork` and `copy` are as current as a read | Harness; drivers, where they are reads of the history, also of spilled commits |
| A file is marked incomplete unless it is whole; a complete one equals a restore | Drivers, after each kill and at the end; harness |
| A failing store causes only waits and errors | Both, with store faults that overlap the servers' |
| A spilled transaction or a schema change is atomic through a failover and a stalled or full disk | Drivers: commits of 6 and 37 MB, `CREATE INDEX` and `VACUUM`, with faults timed into their uploads |
| A schema change may exceed the statement's and the driver's timeouts | `long_schema_change_through_python_driver.py`: 56 to 254 s, also with its owner wiped |
| The loss of a zone, a starved server and overload cost no correctness | Drivers: six servers in three zones; 80 clients of heavy reads |
| A restore in place or an undeletion is applied once, and no server keeps the old schema | Harness with `--undo`; `standby_uses_replaced_schema.py`, aimed at a standby's spare connections |
| An upgrade from `0fdca77` and its rollback keep all of this | Drivers with `--upgrade`: 13 steps, of which 3 kill all servers while the bucket refuses `replicated` commits, and a fault after each |
| Each release opens the other's files whole | `local_files_open_in_both_releases.py`: no missing page, and the 20 commits that only the logs had, in both directions |

The replay checker rejects six mutations of a recorded history (`--check-mutations`). `early_answer_check.py` finds the dirty read of c96a4676 within 90 s, and passes on later builds.

### Runs

Release builds on tmpfs and on 6 to 12 cores of a shared machine, at a load average of 25 to 200. Each harness run had `--busy-machine --row-count 5000 --first-byte-ms 30-80`.

| Run on 69eea0c4, from seed 70000 | Faults | Acknowledged writes | Acknowledged reads | Unknown writes | Longest recovery |
|---|---|---|---|---|---|
| Harness, 3 clusters: `--durability bucket,replicated,switched --failover-clients --undo`; **failed check 1** | 185, and 1,079 of clients' links | 14,511 | 43,170 | 218 | 5.9 s |
| Harness, 2 clusters: `--durability replicated,bucket --commands copy,cutover,revoke` | 126 | 9,599 | 44,054 | 149 | 4.3 s |
| Harness, 2 clusters of 7 servers: `--failover-clients`, and 15 kinds of fault aimed at members | 103, and 413 of clients' links | 22,492 | 50,618 | 61 | 1.5 s |
| Drivers, `--seconds 220` | 45 | 6,004 | 8,316 | 46 | 12.5 s |
| Drivers, `--upgrade` | 40 | 9,244 | 11,121 | 886 | 6.1 s |
| Total | 499 | 61,850 | 157,279 | 1,360 | |

On that build the harness also checked 568 restores, 126 restores in place and 39 undeletions. The drivers had 146 large commits, and 729 commits in flight at a fault. 1,088 early answers were right, and `test_transfers.py`, the long schema change and 16 cases of upgrades, disks, schemas and large commits passed.

| The same runs on earlier builds | Faults | Acknowledged writes | Acknowledged reads | Failed checks |
|---|---|---|---|---|
| a657a6ed, with the first and the drivers twice | 657 | 56,986 | 127,208 | 2 |
| 30d421e0, from seed 30000 | 490 | 28,114 | 89,098 | None |
| f5ce78b6, seed 40000; only the drivers and the upgrade | 90 | 16,747 | 21,982 | 4 |
| 16a380d8, from seed 50000 | 502 | 40,030 | 109,830 | 1, 5, 6 |
| 16a380d8, from seed 60000 | 509 | 54,164 | 138,800 | 1, 7 |

### Every failed check

| # | Failure | Cause | Action |
|---|---|---|---|
| 1 | `drain` was refused, seeds 50002, 60001 and 70002 | **An open bug, also in `0fdca77`.** All three members of an idle `replicated` tenant restarted at once, with no commit in their logs. None then knows that it is a member, so the group was not replaced, and the harness lost all three disks over 10 to 40 s. The tenant needs `accept-data-loss`, which loses nothing. The histories were still judged | `idle_tenant_keeps_group_after_restart.py`, an expected failure. The harness is unchanged. The last three of six `--undo` runs met it, and the case fails on `0fdca77`, a657a6ed and 16a380d8 alike |
| 2 | Seed 20016: one server's interactive write got `OVERLOADED` for 60 s, at a load average of 200 | About 20 clients queued for a write lock that passed one commit a second, so waits reached the limit of 8 s. With two of its kinds of fault the wait was 9 and 12 s at a load average of 130, and under 2 s on idle cores | None |
| 3 | In that diagnosis on idle cores, with the limits on time: a recovery of 5.73 s against 5.7 s | A slow owner handed a tenant over in the instant in which its successor lost the store | None |
| 4 | Two writes got `KEYS_UNAVAILABLE` from a driver, in a failover among mixed releases | It is definite and retryable, but the manual's table of errors lacked it | Added there |
| 5 | A `VACUUM` got `SQLITE_INTERRUPT` on a stalled disk | Documented, though the message names `TMPDIR` and the stalled file was in the data directory | |
| 6 | `changes()` got `STREAM_STATE_DISCARDED` beside `0fdca77` | A known issue | |
| 7 | Seed 60005 could not run its audit | The tester deleted its directory while it ran | |

The errors of 4 to 6 were missing from the check's list of expected ones. It now accepts those three messages, 4 and 6 only during an upgrade, and still requires that such a write is not applied. A second reader accepted that change: the three errors are definite and documented. It is weaker in one respect, as the error of a stalled file is accepted at any time of a run, and not only during a stall.

Three first forms of the new checks were wrong:

- A CPU quota made the long schema change cheap, but it then refused the tenant's reads, as the manual says.
- The check of early answers took an answer within 400 ms of a slowed PUT for early, and reported a dirty read on c96a4676. A slowed PUT takes effect at a random instant, and with a stall the same statements passed on both builds.
- Its threads sent `COMMIT` up to 7 s late on a starved machine, which expired the stream.

### The commits

Reading found no defect. These could have affected an answer:

| Change | Why it is safe |
|---|---|
| Overlapping reads of the lease's token, on the control thread (ac1d55cf, 8e47736d) | A read counts from its own start and only for the token that it expected. A new token's write overlaps nothing |
| A cache of freed blocks (14121d17) | Every block of a size class is allocated and freed with that class's layout |
| A witness abandons a read for a takeover (48169b7b) | That future could always be dropped, and the takeover fences as before |
| No connection attempt during a backoff (30d421e0) | `NotSent` proves only that this call did not run, and never a peer's death |
| Cancelled misses (e512cdc2) | A read is unlisted under the list's lock, only if nothing else holds it |
| SQLite's cache outlasts a `replicated` commit (5a57da24) | A request still depends on every page of the cache that it inherits |
| The fill beside the sketches (d5aa086c) | Sketches are kept with their layers, and not in the database file |

### Not covered

- The limits on recovery times, apart from one short run, and every figure of latency or goodput.
- More than seven servers, tenants over 80 MB, real power losses, TLS, and any S3 server but the stand-in.
- The Ruby, PHP and Go drivers on the C library, which have only the scripted failovers of `tests/clients`.
- Restores in place under the Python and JavaScript drivers, and `copy` during an upgrade.
- The simulation and the model check were not repeated as part of this check.

## After the fixes of bugs 285 to 464

Model-run checks that wrote none of the fixes ran these.

| Commit | Check | Result |
|---|---|---|
| `3e901ac5` | Six histories of all drivers, with 172 faults and 108,341 operations, among them two rolling upgrades from `0059abb1` | No loss or wrong answer |
| `97917723` | 39 losses of a rack among six servers, at both levels and with failing store reads. The load had 1,762 schema statements, 454 `ANALYZE`, full-text tables, R-Trees and 10,347 abandoned requests | All 340,869 stored rows equal stock SQLite's, and all but one of 252,890 answers |

That answer was the empty row of `PRAGMA incremental_vacuum`. The layout of `sqlite_schema` differed from the replay's for an unknown reason, and stock SQLite gives the tenant's answer on the tenant's file.
