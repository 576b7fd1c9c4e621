# Admitting requests that miss pages

## Problem
[Bug 362](bugs/362-overload-times-out.md). A cold list costs about 6 ms, most of it for its 20 store reads on the async runtime. The scheduler saw 0.3 ms of that. The rest waited in two queues of run-ahead, which refused nothing, and which started 100 passes a second for each worker however late the runtime was.

## Design
**A pass of run-ahead is a resource of the scheduler,** and run-ahead's queues are gone. One pass runs for each worker, and three for a tenant. Its cost is its thread's CPU time, and 250 µs for each page that it requests. Tenants get equal costs, and first answers go first.

**A pass keeps its permit for one turn of the runtime for each 2 ms of its reads.** So cold requests start only as fast as the runtime finishes their work, and no rate is configured.

**A request is refused at its first miss,** by the predicted wait of its pass:

| Request | Longest wait |
|---|---|
| One of a tenant's first four on this server | Half of its remaining time |
| Another, in a queue that is under 5 s old | 1 s, or a quarter of that time |
| Another, in an older queue | 250 ms, or a quarter of that time |
| A prediction, or a prefetch beside another wait | 100 ms; it is then skipped |

**Turns shrink on a late runtime.** A request's estimate omits its vote, its commit and any run over 300 µs, and was 30 times too low for a mixed load. Turns also grew with the runtime's delay, so that they never filled, and requests spent seconds in `gate_ms`. Beyond a delay of 8 ms, estimates now grow with its cube.

**Each queue keeps a minimum rate,** since [other work can make the runtime late](cpu-pressure.md). That rate follows the CPU time that the process gets. First answers follow the wall clock. Units are computed at the grant, as a burst is queued before the runtime is late.

**An overload that has been found stays found.** The turn queue still tolerates 750 ms before its first refusal. It then refuses until it is empty, and for 1 s tolerates only 100 ms.
