# One scheduler and one deadline

## The problem
On `ba42c1b` a saturated server refused nothing: its limits counted requests (1,024 for a tenant) and threads (128), not time. One tenant's 64 clients became 64 runnable threads, and the kernel shared the core by thread. Every request also took two thread switches.

## Decisions
**Short requests run inline, optimistically.** The run is aborted after 300 µs, or where it would wait, and a thread repeats it. The abort uses the hooks that existed: the progress handler, the allocator guard and the page read. The commit is the point of no return, so single-commit writes qualify too. Local pages are read with `RWF_NOWAIT`; tmpfs refuses that flag and needs none. On another file system without it, a request that reads the file always goes to a thread.
- Not built: admitting only statements that were seen to be short. SQL with literals would never qualify.
- Not built: a lower `SQLITE_LIMIT_LENGTH` to keep quadratic functions off the worker. A function could turn `SQLITE_TOOBIG` into another result, whereas a refused allocation always sets the abort flag.

**The async runtime is a resource with a queue.** An inline request holds no permit while others could see it, so a semaphore never fills, and the backlog sits in tokio's run queue in arrival order. A turn therefore releases its units only after the runtime has polled its sockets and run its ready tasks. That needs no estimate of the runtime's delay, and works in virtual time.

**Self-clocked fair queueing, with no state for an idle tenant.** With start-time ordering and forgotten tenants, virtual time would stand still under a stream of new tenants. The cost is the tenant's recent mean, as the refusal must precede parsing.

**Refuse on arrival, by predicted delay.** CoDel drops at the head of the queue, so each refusal takes as long as the target delay. A burst looks like the start of an overload, so it is accepted, and its requests are dropped only if refusals follow. Those late drops are about 30 ms of arrivals for each overload: 1% of the refusals in a run of 3 s.

**One deadline, in the grant,** which already travels from the socket to the commit. Without a client's header it bounds only the waits before SQL, as `0fdca77` lets a pipeline run for minutes. The named limits (8 s for the write lock, 15 s for durability) remain below it. An open that has begun outlives its read, or clients with short deadlines would never finish one.

## What I tried
`saturation --tenants 60`, one core for each server, single runs of 3 to 6 s on a machine with a load average of 50 to 185. The long statement takes 11 to 15 ms. Median / p99 in ms.

| Step | Neighbours beside long statements (idle) | Accepted at 5x or 10x |
|---|---|---|
| One core permit, slices of 10 ms, 8 waiters never refused | 2.2 / 89 (1.3 / 7.2) | 136 / 321 |
| A spare permit, slices of 25 ms, 4 waiters | 2.5 / 17 (1.3 / 5.8) | 95 / 182 |
| The same, and a kernel slice of 100 µs for worker and ping threads | 1.5 / 9.0 (1.2 / 7.8) | 91 / 188 |
| The same, and `sched_yield` every 300 µs in long SQL. Not kept: capacity fell from 233 to 135 a second, as it yields to other processes too | 1.5 / 7.5 (1.4 / 6.0) | 84 / 171 |

- A neighbour's long statement was refused on a loaded machine, because one round of the queue exceeded the target. A tenant with no waiter now counts the waiting tenants, not the waiting requests, against the length below which nothing is refused.
- **Inline runs briefly had a bug** that no release has: an abort before SQLite had emptied its page cache left uncommitted pages there, without their dependency. `dependency::read_after_an_aborted_inline_run_depends_on_the_cached_commit` covers it.
- With 128 short requests never refused, bursts of a few hundred writes were refused on a loaded machine, though they were about to wait for the write lock anyway. The length is now 512 for a core. At 400 µs for a write, that allows 200 ms, which is over the target.
- Slices of 10 ms sent every 12 ms statement through the queue twice.
- `SCHED_FLAG_RESET_ON_FORK` would keep blocking threads from inheriting the short slice, but it resets a negative nice value too. They reset their slice when they start instead.
- Revoking all core permits every 100 ms, to forget stuck statements, doubled the running threads for part of each period. It now happens only if a permit is that old.
- Neighbours beside point reads first took 4 to 5 ms at the median. That queue was in the benchmark's own runtime: with the busy clients on another, they took 1.0 to 1.5.
- **Hedged reads are not the waste that was suspected.** At ten times the capacity, followers answered about 70 reads beside 2,300 accepted ones, and 16 of those came first. The cause of the low capacity estimate in [the main benchmark](main-benchmark.md) is still not known, so goodput is now relative to a run's peak.

## Where a neighbour waits
A trace of `sched_switch` on the owner's core showed three causes.

1. **Beside long statements, only in the first 140 ms.** A tenant counts as long once three long runs have ended. Until then, a request that found no idle connection skipped the inline run, and got a thread without a core permit. Up to 20 threads were runnable, and the worker got 22% of the core. Such a request now waits for a core if its tenant already holds all it may. No test covers this, as a server takes its core count from the machine.
2. **Beside writers, in the runtime's queue.** A batch of commits becomes durable at once, and its responses did not pass the scheduler. Each now counts against its tenant's turn.
3. **Beside writers, in the kernel's queue.** The worker waited 26% of the time, up to 8 ms at once, behind threads that compress pages. Linux ends a slice only at a timer tick, or when a thread's CPU clock is read.

`saturation --tenants 30 --duration 3s`, one core for each server, one binary with switches, runs alternated and pooled. The load average was 100 to 190, which makes the idle p99 5 to 8 ms: **the ratios to idle would be higher on a quiet machine.** Median / p90 / p99 in ms.

| Step | Beside writers | Beside long statements | Busy tenant's commits in each run |
|---|---|---|---|
| Before (idle: 1.2 / 2.7 / 6.2) | 2.7 / 8.2 / 25 | 1.4 / 3.8 / 17 | 4,556, 4,754, 5,511 |
| Fixes 1 and 2, each of which acts on one column | 2.1 / 5.8 / 15 | 1.5 / 3.7 / 8.1 | 3,671, 3,956, 5,871 |
| Not kept: and a read of the CPU clock for each compressed frame | 2.3 / 5.6 / 15 | 1.6 / 4.3 / 11 | 3,787, 4,150, 3,596 |
| An earlier series: before | 2.8 / 9.4 / 31 | | 4,173, 5,479 |
| Fix 2 | 2.4 / 6.6 / 18 | | 5,038, 3,990 |
| Not kept: and that read for each frame and each turn | 2.2 / 5.5 / 13 | | 3,760, 3,717 |
| Not kept: and slices of 300 µs for blocking threads | 2.0 / 4.3 / 9.6 | | 3,066, 3,111 |
| A third series: before (idle: 1.1 / 3.0 / 7.2) | 2.6 / 8.0 / 23 | 1.5 / 3.9 / 11 | 5,786, 5,439 |
| Kept: fixes 1 and 2, but a response waits only for its own tenant (idle: 1.1 / 1.9 / 5.5) | 2.2 / 6.4 / 18 | 1.5 / 3.6 / 8.6 | 4,004, 4,878 |

Fix 2 costs the busy tenant about 12% of its commits on one core. While responses also waited for other tenants, it cost 5% of the commits of 60 tenants (`cpu --skip-reads`, three runs each). As kept, they make 547 to 637 for each core, against 574 to 616 without it.

Slices of 300 µs nearly remove cause 3, but cost the writer a third of its commits. That cause needs every core to be busy, which one tenant's serialized writes achieve only on a small server.

## Not solved
- On a quiet machine, goodput at ten times the capacity was 80 to 91% of the peak, and accepted requests took 89 to 141 ms at p99. The worker, which refuses and forwards, takes 17% of a core there, against 6% at capacity. [Cheaper forwarding](read-cpu.md) has not been timed on a quiet machine; on the busy one, 21 runs gave 76 to 100%.
- An accepted long statement waits for three others that are never refused, and for two that run. Its latency is therefore about five times its cost. The slow ones are spread over a run, and are not the initial burst.
- A refusal of a point read costs much of what the read does, so goodput cannot hold at ten times the capacity for such requests unless clients back off.
- A server that only routes has no queue of its own.
- A scan that waits for the local disk keeps its core permit meanwhile.
- Compaction, shipping and the fill do not pass the scheduler, and are not charged to their tenant.
