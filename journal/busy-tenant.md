# A busy tenant after its failover

## Problem

The hottest tenant of a campaign sends 500 requests a second. A fifth are writes, and after its failover a tenth have cold keys. It got `OVERLOADED` for half of its requests in the schema that was held out, now `change-feed`, and for a few in `overflow`. Nobody had traced it, because only a campaign sent that traffic. `failover --ordinary-traffic` now does, and reproduced it at the first try:

```sh
pagefill-bench failover --templates change-feed:200MB --aging-writes 300 --tenants 12 --other-tenants 0 \
    --survivors 3 --samples 1 --kinds ordinary --ordinary-traffic --hot-keys 4 --duration 6s \
    --request-timeout 8s --total-mb-per-s 125 --serve-arg=--worker-threads=4
```

## Causes

There were two independent ones: the schema made cold requests far too expensive, and the server let expensive cold requests take the hot ones down with them.

| Cause | Evidence | Change |
|---|---|---|
| **A hint for a constant.** The indexes start with `workspace`, which is `'production'` in every row. The encoder skipped a column only if more than 64 keys *of one leaf* shared it, and a leaf of 2 KiB holds about 60. The statement's literal then matched the hint of the leaf and of both siblings | A cold point read made 118 reads of 1,197 kB. A list, 145 of 822 kB. Fifty cold requests a second thus asked one prefix for about 5,500 reads a second | A key's rows in the neighbouring leaves count too, estimated from the dividers (`4029a45`). 2.6 reads of 6 kB; a list 35 of 90 |
| **The same made the hot set useless** on a tenant that was not complete | The requests of four keys fetched 6,945 pages | 733 |
| **A placeholder row started a search of a whole index.** Its fabricated key is in no leaf of an index on a virtual column. Run-ahead recognized that search only after a miss in the same index, and the fabricated key's leaf is local from the second write on | 5 of 176 passes of writes with a miss ran over their budget or found a scan, and the prefetch then gave up | Any earlier placeholder counts (`4029a45`) |
| **A request that waited held a thread permit**, of which a tenant has 128 | On a saturated machine, requests with no miss took a median of 458 ms to get through SQL. They then filled the 1,024 admissions | See below (`d30fed4`) |
| **Every write, and every read on a follower, ran twice**, first in run-ahead. Passes were not limited, and only two of their connections were kept, so each further one parsed the schema | Passes without a miss: 1,582 of 4,249, with a p90 of 180 ms on a saturated machine | The same |
| **A writer yielded the lock only once.** After it was overtaken, it waited for the store with the lock | By reading. With 100 writes a second, a yield of 55 ms is always overtaken | Up to four times |
| **Each read that arrived woke every waiting task** of the tenant, and each took the state lock | `notify_waiters`, `wait_for_pages`, `Shared::poll` and the presence bitmap led a flat profile | Waiters are kept by page (`a109ee8`). Not timed by itself |

## Options for the queueing

| Option | Verdict |
|---|---|
| More threads and admissions | The store then sets the same limit a little later |
| Release the permit while a request waits | Threads are then bounded only by admission: 8,192 on a server |
| Prefetch every request first | It is what writes did. A hot request pays twice, and nine in ten are hot |
| **Run the request, and abort it at its first miss** | Chosen. A request that begins a stream and has not committed has no effect, so it can run again. Its prefetch holds no thread and no lock. Only the second run may block, and such runs get three quarters of the threads. Requests that have missed get three quarters of the admissions |

None of the others was built. The abort costs a cold request the work up to its first miss, twice. That is at most a factor of two, for a long query that misses at its end.

A write with statements after its first commit cannot be aborted there, so it still prefetches in advance, as does a write in an open stream. An interactive transaction that misses after its first write still waits with the lock: nothing can take it away.

A follower now runs a read while its group confirms the state, and uses the result if the volume's generation and txid have not changed. Before, it ran run-ahead in that time and the read afterwards.

## Results

The command above on a quiet machine of 32 cores, ten of them for each scenario, in three alternating runs. "Old" is `64de5b2`. "New" adds `d30fed4`, `a109ee8` and `4029a45`. The hints are those of the build that imported the template, so each change shows by itself. Latencies are in ms, as the range over the 6 s after the fault and the three runs, and include the other eleven tenants' few requests.

| Server | Hints | Failed requests | Reads: median; p99 | Writes: median; p99 |
|---|---|---|---|---|
| Old | Old | 16%, 30%, 37% | 128 to failed; failed | 189 to failed; failed |
| New | Old | 0 | 42 to 112; 654 to 3,839 | 70 to 134; 1,035 to 4,244 |
| Old | New | 0 | 46 to 125; 139 to 324 | 74 to 176; 242 to 586 |
| **New** | **New** | **0** | 51 to 81; 160 to 312 | 75 to 106; 258 to 533 |
| Old, `overflow` | | 0 | 55 to 349; 130 to 750 | 82 to 366; 156 to 1,020 |
| New, `overflow` | | 0 | 47 to 190; 114 to 509 | 70 to 232; 145 to 580 |

- Either change ends the failures. With the old hints the new server still makes 4,700 store requests a second, which is the tenant's limit of 256 in flight, but only cold requests suffer.
- A median read takes about 55 ms because its four keys are written 100 times a second, and a read waits for the commit that it has seen.
- `OVERLOADED` did not occur with `overflow`, on either build. Its first two seconds are slow because cold lists and joins of 400 kB share the link with the fill. The fleet's 0.2% were on a machine whose tunnel was saturated too, and were not reproduced.

## Why our checks missed it

- Every schema that we tuned on had a selective first column in each index, and leaves of more than 64 entries. A leading workspace or account column is among the most common designs. The held-out schema did its job, a campaign later than it should have: its answers had been checked, but nobody had counted its reads.
- Tests counted the waits of one request at a time. `cold_requests.rs` now stalls the store under 1,000 cold requests, in virtual time, and expects hot reads and writes to be answered. With the abort turned off it never ends.

## Mistakes

- I first took the thread permits for the whole cause. With only that fixed nothing was refused, but cold requests still waited 4 to 7 s. Counting the reads of one request at a time showed the hints at once.
- Waiters were first keyed by the address of their `Notify`. That made the order of wakeups depend on the allocator, and the simulation's test of determinism failed (`64c008e`).
