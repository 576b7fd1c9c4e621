# Checking the promises from outside

The check was written without the server code, from the brief, the design's invariants and the public interface. Product source was read only to diagnose failures and to aim tests. It lives in `crates/pagefill-faults`.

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
- Clients use the HTTP pipeline only, and clocks are not skewed.
