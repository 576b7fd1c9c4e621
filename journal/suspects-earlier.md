# Suspected bugs from earlier journal entries

A model-run check on `e451a5a`. Runs used real processes on one busy machine, once each. None showed a bug.

| Suspicion | Method | Result |
|---|---|---|
| The start-up test accepts a store whose conditional writes race | 20 starts each under `check_then_write`, at latencies of 0, 1 to 2 and 30 to 80 ms | All 60 were refused. No finite test excludes a narrower race, so atomicity stays an assumption |
| Two servers with one id that cannot reach each other | 40 s of writes and reads at both levels through three other servers | Both kept running. No error or stale read, and all 6,539 acknowledged rows were present |
| One slow prefix ends every lease | `revocations/` 4 s slower for 25 s, under the same load | No error or stale read, and all 4,530 acknowledged rows were present. The slowest write and read took 0.4 s together |
| `compact` fails on a new owner after its predecessor's snapshot | 25 rounds of snapshot, SIGKILL and `compact` | All succeeded; `Owner::compact` rereads the manifest |
| `VACUUM` of a tenant above `--max-transaction-size` | 10 MB against 4 MiB | `SQLITE_FULL` names the limit, and the tenant is intact |
| Usage counts a request twice, or loses a minute | Reading | Both are as docs/operations.md states |
| Seals are never deleted | Reading | An epoch's first seal fences a frozen owner, so it must stay; docs/format.md states that |
| Slow recovery from asymmetric faults, and stalls that depose owners | The [restored checks](restored-checks.md) of recovery times and of the default takeover timeout | See there |

One `wipe-owner-and-standby` once took 35.5 s, and kept no files. In a run of `b7658d8` with 175 of them, the longest timed recovery took
6.9 s. [Bug 241](bugs/241-corrupt-listing-names-false-standby.md) showed after that fault too, but did not end by itself.

Three suspected places are unchanged. By reading, each has a bound:

| Place | Bound |
|---|---|
| A peer connection's queue of replies has no limit | It holds one reply for each call, and the caller's requests are limited |
| A handover awaits its successor with the write lock | The successor gives up after 12 s without a seal, and a silent one fails the call |
| A worker thread parses a response again to report discarded state | `--max-response-size` |

Two live clusters that copy `nodes/` to each other, which the manual excludes, are [bug 264](bugs/264-copied-node-records-join-clusters.md).

## Overload and size

Real processes of `52ba01a`, once each, at load averages of up to 250 on 32 cores.

| Suspicion | Method | Result |
|---|---|---|
| A uniformly slow store with few descriptors | The [earlier benchmark](store-overload.md#with-real-processes): 1.7 s more for 20 s, and the store's limit lowered to 1,800 | 360 of about 16,500 requests failed; those printed were the busiest tenant's reads, at the client's timeout of 15 s. Recovery took 16 s. No answer was wrong, and no server gave up its tenants |
| | Only the servers limited to 1,800, from their start | The same, with 412 failures and 18 s |
| | The store and the servers limited from their start | The same, with 979 failures and 6 s |
| A burst of opens on too few cores | 8,000 first writes on five cores, and 2,500 on one | Real: [bug 260](bugs/260-burst-of-opens-short-of-cpu.md) |
| A restore in place across 100,000 records | 101,000 commits. They left at most 18,861 between stored points, so all but the first point were removed from the manifest. The restore went through a server outside the group | It took 145 s, with the exact rows and a passing `integrity_check`. The owner peaked at 235 MiB. All 1,124 writes meanwhile succeeded, the slowest in 0.8 s |
| | With 150 ms more for each store request | Stopped unfinished after 300 s. A repetition read a steady 300 records a second for 25 s, at which it needs 330 s |

## Second reading of fixes that had none

The code of each fix was read as it is at `e451a5a`. No defect was found.

| Fix | What was checked |
|---|---|
| `ec07de4`, the mark keeps missing logs | A log donates only for processes whose marked position it has reached, also after it returns beside a newer log. The sequence never falls below the mark's. A process serves only after its mark is written, unless its log cannot be written |
| `68fa614`, takeover through the bucket | `request_shipping` succeeds only on the owner's deletion of the notice before the deadline, or on a later epoch. `announce_manifest` rereads the voters in every round |
| `7270ed0`, the key check at start | It still passes when no peer answers. The bucket's record of retired keys covers that start |
| `a391bcf`, a successor that cannot write | A tenant is passed on only after three failed probes of its own and three that succeed on the successor, or once the server is cut off. The server never chooses itself |

`d7b64c0` changes only a message. The count of requests in flight from `4151d08` is released when the permit is dropped, so also on cancellation.
