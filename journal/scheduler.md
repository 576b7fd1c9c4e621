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

## Not solved
- On a quiet machine, goodput at ten times the capacity is 80 to 91% of the peak, and accepted requests take 89 to 141 ms at p99. Neighbours stay within twice their idle p99 beside point reads, but reach 2 to 4 times beside long statements and 6 to 10 times beside writes. None of these was profiled. Refusals and their forwarding probably take the missing CPU.
- A refusal of a point read costs much of what the read does, so goodput cannot hold at ten times the capacity for such requests unless clients back off.
- A server that only routes has no queue of its own.
- A scan that waits for the local disk keeps its core permit meanwhile.
- Compaction, shipping and the fill do not pass the scheduler, and are not charged to their tenant.
