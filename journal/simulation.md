# Deterministic simulation

## The problem

The model check proves the protocol as written, and the fault harness runs real processes. Between
them lies the code's own interleaving: a deposition between two awaits, a PUT that lands after its
error, a power loss between two syncs. Real processes reach such a state rarely and cannot repeat it.
The aim was to run the unmodified node, SQLite included, 100,000 times under a seed.

## Decisions

### One runtime for each server, with the C library replaced

| Option | Why not, or why |
|---|---|
| One paused tokio runtime for all servers | Stable tokio cannot tell which server a task belongs to, so no server can be paused or killed. One clock for all. Not built. |
| A paused runtime for each server, stepped every millisecond | tokio does not reveal its next timer. 60 s of 4 servers is 240,000 steps, estimated at 0.5 s, nearly all idle. Not built. |
| madsim or turmoil | The first replaces tokio in every crate. The second also steps in fixed ticks. Not built. |
| An ordinary runtime for each server, with `clock_gettime` and `epoll_wait` defined in the binary | Chosen. |

An idle runtime calls `epoll_wait` with the time to its next timer. The replacement records that
and ends the step, so the scheduler jumps from event to event. `clock_gettime` gives each server its
own rate and wall clock, and covers `std::time::Instant` too, so no product code had to change its
clock. A pause is a runtime that is not stepped. A kill is one that is never stepped again, and as
with a real kill no destructor runs.

`fsync`, `fdatasync` and `pwrite64` are replaced in the same way. A hook in `local_file.rs` was the
first plan, but a hook reports what the code means to sync, and the system call what it does sync.

### One operating system process for each seed

Seeding `fastrand` is not enough. tokio's `watch` channel wakes its waiters in an order drawn from
the runtime's generator, whose seed is a `RandomState` hash of a process-wide counter; setting it
needs `tokio_unstable`. So `getrandom` is replaced, and each seed gets a fresh process. That also
contains panics, deadlocks (a 120 s alarm) and leaks, and avoids unwinding through SQLite's frames.

Two traps were closed in advance. The log subscriber creates hash maps, each of which advances the
thread's hash keys, so the schedule runs on a new thread, and a test compares the digest with the
log on and off. `available_parallelism` sizes a semaphore, so `sched_getaffinity` reports one core.
151 seeds run twice gave equal digests.

### Coroutines for blocking work

SQLite's VFS blocks on a future in the middle of a C call. Each `run_blocking` job runs on a stackful
coroutine, and `block_on` suspends it. `BlockingExecutor` is the only hook in the product. A job is
delayed at random by up to 200 ms before it starts, after each wait and before it returns, which
stands for a descheduled thread. Bug 6 below lies in the gap before a job starts.

The limit: a job is atomic between its waits, because a switch while it holds a `parking_lot` lock
would deadlock the one thread. Races inside a checkpoint are left to the volume's threaded tests.

### A checker with no search

Every write appends its id to a table, so the final database orders the writes and gives every past
state. Each operation takes the earliest state that explains its result and follows everything
that returned before it began. That is exact, and quadratic at worst. 40% of reads leave out the table
of writes, because the output gate tracks dependencies by page and that table would make every read
depend on the newest commit.

### The schedule

Each seed draws a few kinds of fault and repeats them. Traffic comes in bursts around the faults, as
a 45 ms lease is tested only by requests within 45 ms of a takeover. Delays are log-uniform.

The first version passed 2,000 seeds on code that had never run, and that was a warning. It compared
only the final owner's file, so stale pages on any other disk went unseen, and it had no forks,
deletions, large commits or disk errors. The audit now kills one owner after another and compares
each file. With these additions the next 1,300 seeds failed 20 times.

A schedule costs 100 to 130 ms of CPU on a busy machine, over twice the aim of 50 ms. The profile is flat
(`memmove` leads with 4%), and 30% is system time, so the schedules were kept and the run is longer.

## Bugs found

| # | Bug | Rate | Fix |
|---|---|---|---|
| 1 | Index blocks in a layer's trailer were not verified when it was loaded. One body damaged in transit was kept, and misses, fill and compaction failed for good. | 1 in 1,300 | 3d1aa1b |
| 2 | After a tenant was deleted and created again, a server with the old replica answered `TenantNotFound`. | 19 in 1,300 | 81320a9 |
| 3 | **Data loss.** A deletion named no epoch. One that a partition had held for 10 s deleted the new tenant of that name. | 1 in 3,000 | 4f604dd |
| 4 | Two servers that reached the bucket but not each other deposed each other every 0.2 to 0.6 s. Settling takes 2.2 s, so no write committed: 17 epochs in 7 s. Seen in a log; no check failed, as progress is required only after the faults. | common | 69a995c |
| 5 | A stale owner of a deleted tenant acknowledged the deletion of the new one, and did not delete it. | 1 in 26,000 | 8d20d07 |
| 6 | **Stale read.** A commit's PUT landed but reported an error, and a follower returned that commit. The owner confirmed its lease for a read, was deposed, discarded the commit, and only then took the read's snapshot. | 1 in 30,000 | f3bd264 |
| 7 | **Corruption.** Two runs that started from one copy of a directory had the same sync counts, so a torn copy paired one's presence file with the other's pages. | 1 in 30,000 | 40db8ea |
| 8 | The fix of 2 missed a replica whose opening was still in progress. | 1 in 30,000 | feff54a |
| 9 | A server pinged itself for a drain, was paused for 13 s, and failed that ping as stuck. Nothing repeated it, so its router refused its own tenants for good. Found minutes after the change that exposed it. | 5 in about 13,000 | cb47932 |
| 10 | An idle owner missed its succession, was then chosen as the standby, and never became ready. A planned move back to it stopped the new owner's fill for good. | 1 in 100,000 | 3343842 |
| 11 | After a tuning change, the router waited for silence from a candidate that it had skipped. When that server recovered, the request hung for good. Found by 2,000 seeds on the next commits after the long run; 3,000 pass with the fix. | 3 in 2,000 | "Pass over a silent candidate at once" |

With the backoff of fix 4, writes with an unknown outcome fell from 329 to 67 in 1,500 schedules.

A change to the code usually changes a seed's schedule, so "the seed passes now" proves nothing. Fixes 6 to 10
were confirmed on the failing commit plus the fix alone. For 7 the first such run was worthless: the fix
removed a random draw and the schedule diverged. With the draw kept, the same torn restart passed.
The first guess for 7 was also wrong: that two volumes both counted from zero. They already
started at random; it took a common ancestor.

Two failures were not bugs. A `VACUUM` whose temporary file meets a full disk fails with
`SQLITE_FULL`, which is now expected from that statement after that fault only. And a server whose wall clock is more than 24 h ahead takes a running import
for an abandoned one and cancels it, with a clear error and no loss. The simulation retries an import
only after that error, and only if a clock was that far ahead.

## The long run

Seeds 0 to 99,999 at cb47932 took 23 minutes with 10 jobs on a shared machine, 132 ms of CPU each:
3.9 million writes, 3.9 million reads, 244,000 server stops and 341,000 file comparisons. No wrong
answer, lost write or duplicate write appeared. Four seeds failed: one was bug 10, and three were the
`SQLITE_FULL` above. All four pass on that commit with the two changes. The run was not repeated after them.

## After the changes for speed

| Commit | Arguments of `pagefill-sim run` | Successful writes | Successful reads | Failed seeds |
|---|---|---|---|---|
| 586b81a | `--first-seed 2000000 --count 12000` | 442,321 | 450,420 | 0 |
| 3027d25 | `--first-seed 3000000 --count 100000`, as 20 runs of 5,000 | 3,694,699 | 3,768,857 | 0 |

The second took 16 minutes with 18 to 30 jobs, and made 242,113 server stops and 340,942 file comparisons.
The first had the fixes of two of the [three defects that a review found](promise-check.md#after-the-changes-for-speed), and passed with the third.
No schedule is known to reach any of them: they take a full queue of 1,024 requests, or a partition of 15 minutes.

## Planted bugs

Each was planted alone, by a temporary patch, and seeds were run from 0. Without the patch these seeds
passed. The harness is that of 81320a9 unless noted.

| Planted bug | Seeds to the first failure | To the fifth | First report |
|---|---|---|---|
| No fence: a slot that holds other bytes does not depose | 5 | 40 | No progress; later seeds: lost write, corrupt database |
| Acknowledgement before the upload | 1 | 7 | Lost write |
| A read does not wait for the commits that it saw | 3 | 26 | Stale read; later: a state that never existed |
| Retry without receipts | 13 | 48 | Duplicate write |
| A deposed owner answers "not executed" after submitting | 79 | 112 | Duplicate write |
| Read without a lease | 4 | 79 | Stale read |
| Read without the short lease | 4 | 79 | Stale read |
| Read without the long lease | none in 1,000; 741 at cb79011 | | Stale read |
| A standby grants an epoch that it has sealed | 378 | 3 in 1,000 | Stale read |
| No wait to settle earlier leases | 3 | 24 | Stale read |
| A follower reads without a probe | 3 | 13 | Stale read |
| Collected seal | 231; 389 at cb79011 | 1 in 1,000 | File differs from the restore; lost write |
| No floor check on a free slot or a seal | 121 | 632 | A state that never existed |
| The fill overwrites a write | 2 | 11 | File differs from the restore |
| A checkpoint leaves a staged page to overwrite its write | 73 | 384 | File differs from the restore |
| An old disk's changed pages are kept | 4 | 10 | Corrupt database |
| Presence synced before its pages | 944; none in 1,000 at cb79011 | | File differs from the restore |
| Pages never synced | 645; none in 1,000 at cb79011 | | File differs from the restore |

The missing long lease escaped because no fault cut an owner off from its peers and the bucket at
once while clients still reached it. cb79011 added that partition, aimed 40% of faults at the last
writer of the log, and forces a collection during long faults. The lease bug was then caught, but
the collected seal no sooner.

The two sync bugs are rare by design: a lost page fails its checksum unless the checksum was lost with
it, and losing the first sector of the checksums discards the whole file. Five of the 18 need more seeds
than the 200 of `cargo test`, so a change to leases, collection or syncs calls for the long run.

## Why 200,000 seeds missed the defects of 5647c01

Users' own trials of that commit found half a transaction committed, a write applied twice, a fork
destroyed and outages that did not end. The simulation had run the same code through two long runs. No
defect needed a rare interleaving. Each lay outside what the simulation did or checked, mostly because
it had been written from the same assumptions as the product.

| Defect | Why it was missed | What changed |
|---|---|---|
| Half a transaction commits | Clients chained each statement on the one before, so none went on after an error. And no fault failed page reads for 10 s while commits went on | Unconditional pipelines; an outage of layer reads only |
| An outage is reported as corruption | `integrity_check` ran only on restored files | It runs through the servers, under faults |
| A committed cursor reports "not applied" | Clients called the node, below the layer that fetches a cursor's chunks | Clients go through the HTTP router |
| A failed deletion was applied | The harness retried until "not found", and took that for success | "Not found" needs an earlier unknown outcome |
| A write is applied twice | A deletion waited for the tenant's requests to end | It does not, and one schedule pauses a router in mid-retry |
| Any 404 means absent | The bucket sent 404 only for absent keys | A proxy's bare 404; forks of deleted sources |
| A fast clock selects the wrong state | Clocks jumped, but no restore went by time | Restores by timestamp, checked as reads |
| A suspended host reads stale data | The documents excluded it, and so did the simulation | The monotonic clock stops, and the other two go on |
| `ENOSPC` from a sync | Syncs failed only with `EIO` | Both, and a disk that fails altogether |
| A server without the store is not replaced | Faults lasted at most 20 s, and progress was required only after them | A cutoff of 45 s, with a bound while it lasts |
| Memory grows on a failed disk | Nothing measured memory | An allocator that counts for each process |

### Profiles

Adding these to the one mix was not enough. The old mix with the new clients and checks failed 1 of 300
seeds on 5647c01. Even a mix of pauses, kills and re-creations did not apply a write twice in 100 seeds:
that takes a pause of seconds which begins within one commit's round trip. So a seed now first draws a
profile that aims at one kind, and 30% of those add the general faults too.

Seeds from 0, on the product code of 5647c01:

| Profile | Failed | Reports |
|---|---|---|
| `missing-pages` | 138 of 300 | 90 false reports of corruption; 48 partly applied transactions |
| `cursors` | 16 of 300 | A failed write was applied |
| `recreation` | 11 of 300 | A write was applied in both tenants |
| `stray-not-found` | 192 of 300 | 183 live tenants reported absent; 9 stale reads and misreported writes. These end a schedule before a fork can be destroyed |
| `skewed-clocks` | 145 of 300 | 92 restores too old, 44 too new, 9 refused |
| `suspends` | 8 of 300 | 7 stale reads; 1 partly applied transaction |
| `failing-disks` | 30 of 300 | Files that differ from the restore, and corruption |
| `store-cutoff` | 269 of 300 | No answer in 30 s: 168 with the owner cut off, 101 with the standby |
| `disk-outage` | 5 of 10 | 2 servers held 320 MB; 3 damaged files |
| `open-burst` | see below | |

Of the other ways to lose data or stay down, these are outside the simulation: a copied bucket, tokens,
differing retention flags, a store whose conditions race, `PRAGMA foreign_keys`, the refresh of credentials,
and a listing of 650,000 objects.

It does not reproduce the burst of opens either, because CPU time is free in it and that collapse came
from a queue that scanned every tenant. Its first bound, 150 store requests for each open, failed 7 of 10
seeds on 5647c01 (151 to 278), but the count includes throttled attempts, and the fixed product sent 94 to
365 and still ended in time. That bound was a guess and was dropped. The bound on time remains. It did catch
the first version of the replica groups, where 1,000 tenants did not open in 160 s (fixed in 56aa0fe).

### Mechanisms

**Cursors.** The front end spools a large cursor through `tokio::fs`, whose threads would race with the
simulation's. Calling the node's cursor requests directly would have copied the very code that was wrong.
While a cursor is open, the pool's one thread is instead held by a task that is released between steps.

**Memory.** Each allocation has a trailer that names its process, and messages and objects are copied at
the boundary. Two reported leaks of 13 MB were the simulation's own copy of a synced file, made inside the
server's `fsync`. A sampled backtrace showed that.

**Deletion with requests in flight.** The backup is read just before the deletion. A write in flight that
it lacks may run in the next tenant of that name, and one that it holds may not.

**Restores in place** remove writes from the table that orders them. The audit restores the state before
each one and joins the parts, so the checker still needs no search.

**Write-ahead logs** get the same damage as page files, with one exception: a log is made old or damaged
only once its last batch has a mark in the bucket. Before that no design can tell it from an intact one.
In `power-failures` all members may lose their logs. The audit then requires the error that names
`accept-data-loss`, runs that command, and checks that a true earlier state remains. In every other
profile at most two hosts lose theirs, and every tenant must recover by itself.

## Bugs found in the replica groups and undo

| # | Bug | Rate | Fix |
|---|---|---|---|
| 12 | The `ROLLBACK` of an aborted transaction sent a cursor's `step_end` with no `step_begin`. The simulation's client took the rows of the failed step for its whole result | 2 in 550 of `missing-pages` | 527d836 |
| 13 | With a page memory budget below one fill read, the fill never ended | 6 in 300, a quarter of which had 64 KiB | 527d836 sets a minimum |
| 14 | **Stale read, and a seal in an epoch that had ended.** The leases had learned to count a suspend, but the 5 s for which a manifest vouches for a free slot had not. A resumed host took a collected slot for the end of the log | 2 in 100 | db0770a |
| 15 | **A tenant that could never be opened.** Staging a restore in place did not raise the manifest's writer epoch. An owner that had not learned of its successor replaced the staged layers, and the successor's seal then committed a restore that was not there | 2 in 12,000 | 7d62e06 |

Bug 14 is the suspend defect's second instance. The fix of a defect had covered the place that was
reported, and the fault found the other in the first 100 seeds.

Restores by timestamp of a `replicated` tenant were up to 10 s too old, since a shipped batch was one restore
point. The check first allowed for that. A batch now has a point for each 250 ms, and the allowance is gone.

### Planted bugs in the new rules

Each was planted alone, by a patch that was not committed. Seeds 0 to 499 of both profiles pass without it.

| Planted bug | Profile | First failing seed | Report |
|---|---|---|---|
| Earlier groups are not fenced | `mixed` | 34 | A deleted tenant is read |
| A fence needs one member | `mixed` | 1 | Stale read |
| A revocation is ignored | `mixed` | 1 | Stale read |
| The owner votes without its bucket lease | `mixed` | 276 | Stale read |
| A PUT without an announcement | `mixed` | 28 | Stale read |
| A member accepts entries after its promise | `mixed` | 453 | Lost write |
| A promise does not report the last grant | `mixed` | none in 1,000 | |
| A follower reveals an entry in doubt | `mixed` | 30 | A state that never existed |
| A peer reads without the announced entries | `mixed` | 5 | Stale read |
| An empty disk donates | `power-failures` | 1 | Lost write |
| An old log is not checked against its mark | `power-failures` | 271 | Lost write |
| The log is not synced | `power-failures` | 1 | No progress |
| Two disks suffice | `power-failures` | 8 | Lost write |
| Entries are released early | `power-failures` | 24 | No progress |
| A seal leaves out the tail | `power-failures` | 1 | Lost write |
| A free slot is trusted in a replicated epoch | `power-failures` | 0 | Stale read |
| A seal repeats shipped entries | `power-failures` | 17 | Malformed log |

The unreported grant needs a read within 30 ms of a grant by the witness alone, during a takeover. The
[model check](model-check.md) finds it.

### Runs with all profiles

| Code | Seeds | Failed |
|---|---|---|
| e725e76 | 10,000 to 17,999 | 0 |
| Shortly before 9eacdbd, with the `undo` profile | 20,000 to 31,999 | 2, both bug 15 |
| 6935761 | 100,000 to 114,999 | 1, a false leak: messages that a killed server held were charged to their sender |
| 7871ccb | 200,000 to 219,999 | 0 |

The last run made 696,778 successful writes, 730,870 reads, 2,744 restores in place and 66,291 server stops.
Its 16,767 power failures took one to five hosts at once, and 13,941 restarts had a wiped or damaged log. In
148 cases every member's log was lost, and the tenant said so. The longest recovery after the faults took
10.3 s, against a bound of 20. The longest that three transactions took from the start of one server's loss
of the store was 23.3 s, against 33. That is slow for a single cut-off server, and was not investigated.

## A false report of seed 745

At ce807c5, seed 745 reported an unexplained `UNAVAILABLE` 11.5 s after the last restart. All three members had lost
their logs, at 0.1, 9.8 and 13.0 s, so the tenant must stay unavailable until `accept-data-loss`. The audit allowed for
that, but the attribution of errors allowed only 11 s. At 287791b the seed gives another schedule, which recovers.

A late error that names `accept-data-loss` is now deferred. It still fails the schedule, unless the audit finds that every
member of that tenant had lost its log before the request, and that the tail is still missing. No limit changed.
`loss_of_every_log_explains_errors_after_the_recovery_time` runs the seed, and `attribution.rs` tests the rejections.

The same rule covers two more errors: `UnshippedTail` of a restore or fork, and a request that reaches its deadline
while it waits for the takeover. The first failed seeds 1482, 1948 and 2318 at d613e2b9, each with two lost logs. A deletion or
restore in place that needs the backup of such a tenant is skipped, as it would otherwise wait forever.

## A false `SQLITE_FULL`

`disk-outage` failed 5 of 30 seeds. Before a transaction spills, `is_directory_writable` tests the disk from a thread of
its own, and the faults applied only to the simulation's thread. So the test passed on a full disk, and the spill failed.
The result did not depend on real time, as the step waits for that thread. `pwrite64` now fails on such a thread while
the running server's disk is full or has failed, and the test writes through it. 40 of 40 seeds pass.
