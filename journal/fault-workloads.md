# Why the fault harness missed the defects of 5647c01

5647c01 passed thousands of injected faults, and then committed half a transaction, lost a fork to one 404, and stayed down after a burst of opens. The checker was sound. The clients were too well behaved, and nothing was required while a fault lasted.

## Each miss, and what closed it

| Defect | Why it was missed | Added |
|---|---|---|
| Half a transaction commits after a failed page read | Every client stopped at its first error. Its timeout of 10 s also equalled the server's timeout for a page, so it seldom saw that error | Interactive and pipelined transactions that go on; half of the requests wait 40 s; a fault that fails only page reads |
| A committed cursor write reports "not applied" | No client used a cursor | Cursors that write, half of them with 2.5 MB of further rows |
| A committed deletion reports "not applied"; a retry runs in the next tenant of the name | Tenants were created before the faults and never deleted | A name that is deleted and created under writes; a partition that holds everything sent to one server |
| A bare 404 counts as absence | The stand-in only sent errors that S3 documents. A failed restore was counted and its message dropped | Stray 404s; a chain of forks of deleted sources; "does not exist" is a violation for a tenant that does |
| A fast clock selects an old restore point | One clock for all, and no restore by timestamp | Clock offsets of 3 s to 2 days; restores of the current time, judged as reads |
| An owner or standby without the store blocks the tenant | Service was required only after all faults had ended, and most lasted about a second | One fault is held until every other server answers, under mixed, read-only or interactive traffic |
| A burst of opens never ends | Three tenants | `pagefill-faults open` |

The harness also stopped at its first failed step, so a refused `drain` discarded a whole history. It now records the failure and goes on.

## What the new workloads find

5647c01 ran against the new stand-in (`--binary OLD --store-binary NEW`), on a shared machine at a load average of 25 to 100. Counts are violations; causes were assigned from their evidence.

| Arguments of `pagefill-faults run` | Faults | On 5647c01 |
|---|---|---|
| `--cluster-count 2 --fault-count 60` | About 120 | 7 refused writes applied (half transactions and cursors), 8 refused deletions applied, 1 write in two tenants of a name, 4 outages of over 60 s from one server without the store |
| `--cluster-count 2 --seed 100` | 264 | 27 refused writes applied, 11 refused deletions or creations applied, 2 writes in two tenants, 2 forks without an acknowledged row, 1 restore that called its tenant absent, 7 such outages |
| `--faults store-page-read-errors,kill-and-wipe` | 61 | 17 refused writes applied, 1 broken isolation |
| `--faults kill` | 61 | 5 refused writes applied; the three printed were cursors |
| `--faults store-stray-not-found,store-conflicts` | 182 | 2 forks without an acknowledged row, 56 writes in two tenants, 5 stale reads, 15 tenants called absent, 22 refused deletions applied |
| `--faults clock-skew -- --retention 1h` | 40 | 8 restores by timestamp that were too old; one had 272 of 2,521 writes |

Two effects were not known before: a stray 404 also gave stale reads from a running server, and could leave a deleted tenant's rows in the next one of its name. The second row also reported two writes that nobody had sent. Those are probably probes that the harness cancelled, unrecorded, when an availability check had already failed.

The same kinds of fault found nothing after the fixes; [promise-check.md](promise-check.md) has those runs. Not reproduced by the harness on 5647c01: a fork's layers being deleted (the forks lost a row first), and the memory growth on a failed disk, for which its write rate is too low. It does not try retention flags.

Of the directed tests, these fail on 5647c01: the three of `lost_replies`, and in `availability` the burst and the two with a server without the store.

## WebSockets, tokens, `copy` and cutovers

The harness passed on `2c31e40` without ever sending these. Each new check was seen to fail, in one run of three servers:

| Workload | Run against | Violation |
|---|---|---|
| WebSockets | `2c31e40` | A write after a refused `BEGIN` was applied although it was rolled back (bug 21) |
| `--commands revoke` | `2c31e40` | A queued write committed after the revocation (bug 54) |
| `--commands cutover` | `2c31e40` | The source accepted `CREATE TABLE` beside its tenant (bug 24) |
| `--commands copy` | A wrapper that adds `--shipped` to `copy` | The copies of all three tenants lacked acknowledged writes |

`copy` of `2c31e40` passed its short run: its bugs need a damaged source, a second copier or a kill at one request, and remain with their cases. The workloads also lack `import --follow`, token expiry and key rotation. WebSockets are in every run. `cargo test` has one run of the three commands under four faults, beside the other tests, and judges only the order of events.

The first long runs, 4 clusters with 55 faults each, found [bug 241](bugs/241-corrupt-listing-names-false-standby.md), which does not depend on the new requests. After its fix, 4 clusters with 60 faults each passed, with 85 complete rounds of `copy`, 344 cutovers, 318 undos and 59 revocations.

## Clocks, disks and power loss

libfaketime would skew a clock, but it is one more package and does nothing for disks. A file size limit gives only `EFBIG`, and also stops the server's log. Neither was tried in the harness. One preloaded C library does both from a shared control file, without privileges. It also keeps writes to the write-ahead log in memory until their sync, because SIGKILL keeps the page cache and would let a missing sync pass. It cannot see system calls that bypass libc, so a run reports how many calls it failed and deferred.

## Planted bugs in the replica groups

Each was switched on in a scratch copy. The random run had 60 faults of 14 kinds on one cluster.

| Bug | Random run | `replica_groups` tests |
|---|---|---|
| The write-ahead log is not synced | The tenant never recovers | Caught |
| A commit is durable on the owner and one peer | 18 lost writes | Caught |
| An entry goes to the bucket before a peer has it | 3 stale reads | Not run |
| A standby ignores its witness's entries | **Missed**, twice | Caught, by a test written for it |
| An empty log donates an empty tail | **Missed**; it never loses three disks | Caught |
| A successor seals without the tail | 252 lost writes | Not run |
| A member accepts entries after its promise | 3 lost writes, 272 wrong reads | Not run |
| A follower reveals an entry in doubt | 6 uncommitted reads | Not run |
| A revocation takes effect at once | 55 stale reads | Not run |
| A free slot confirms a read in a replicated epoch | 88 stale reads | Caught |
| An owner's read does not wait for its dependency | 242 uncommitted reads | Not run |
| An old log is not compared with its mark | Not run | Caught |

The test for the fourth passed at first, bug included. A proxy used to find a connection's sender by scanning `/proc`, and held every link meanwhile, so on a busy machine each partition began with a total one. The owner lost its majority and the reader never got to ask its witness. I had already reported an outsider's takeover from the same cause as a product defect. The library now binds each server to its own loopback address, and the scan is gone.

## Where the harness was wrong about `replicated`

- It destroyed one member's disk, saw a write succeed through the bucket, destroyed the other two a second later, and expected the tenant to open. The epoch still named all three, so the tenant asked for `accept-data-loss`, as documented, although nothing was unshipped. A disk now counts as lost until a commit shows a whole group again.
- A restore by timestamp lacked 30 to 65 writes that were over 2 s old, because a shipped batch was one restore point. I first widened the bound to 12 s. The product then gained a restore point for every 250 ms, and the bound is 2.25 s.

## Tests that could pass without checking

`attempt_read` accepted any error. It now accepts only a timeout or an error that means unavailable, and the two tests that could pass with no answer require one. Three tests slept to provoke a race; they now wait until a request has met a counted rule of the stand-in. Two needed a stall to end within 900 ms. They now measure whether it did: if so the next write must succeed, and if not it must have waited its full second. Tests in virtual time [require the success](restored-checks.md#setups-that-were-repeated).

## A burst of opens

`pagefill-faults open --tenant-count N`: six servers and the stand-in (30-80 ms) on one quiet machine of 32 cores, on tmpfs, with at most 10,000 requests in progress. Seconds until every tenant had answered, as median (range) of three alternating runs.

| Tenants | Commit | First write | Read after a crash of all | Read after the loss of all disks |
|---|---|---|---|---|
| 2,500 | 5647c01 | 20.1 (9.6-25.8) | 5.9 (5.5-7.3) | 11.0 (5.6-15.1) |
| 10,000 | 5647c01 | Stopped at its 25 s limit, after about 7,000 errors | | |
| 2,500 | 465c848 | 2.3 (2.2-2.4) | 2.8 (2.8-3.2) | 4.5 (4.0-4.5) |
| 10,000 | 465c848 | 11.9 (11.8-12.5) | 18.3 (17.3-19.3) | 18.1 (17.2-21.0) |
| 40,000 | 465c848 | 85.4 (84.8-99.6) | 75.3 (71.9-78.5) | 81.8 (79.6-83.9) |

After the loss of all disks the time is proportional: 1.8, 1.8 and 2.0 ms a tenant, with no error. First writes are not quite: 0.9, 1.2 and 2.1 ms, and at 40,000 between 36 and 585 requests had to be repeated. The machine's CPU is the limit. A tenant costs 14 ms of it at 2,500 and 48 ms at 40,000; the upkeep of tenants that are already open is my guess for the growth, and was not profiled. An open of an empty tenant still takes about 50 store requests, background included, and 0.6 MB of memory.

Two fixes were needed. Before the store client's queue was rewritten, one fold over all flows took 41% of a server's CPU and 1,500 tenants on one server did not open in 90 s; after it they took 16 s. Several servers still collapsed until 56aa0fe.
