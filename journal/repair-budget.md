# One budget for repair work

## Problem
Only opens by writes were limited. Takeovers without a client, group changes, standby opens and store probes each started at once for every affected tenant. In [bug 260](bugs/260-burst-of-opens-short-of-cpu.md) that made 160,450 write probes in 230 s.

## Design
A plain semaphore fails in a store outage: its holders wait for the store, and the work that could move a tenant away queues behind them. The limit on opens had solved that by admitting the head of its queue on timers alone, more slowly when timers are late. The budget generalizes it. Background work has 16 of the 48 permits, starts at most about 200 times a second beyond those, and has only one job in the queue that clients use.

A group change leaves the queue as soon as a request waits for a group without a majority. Planned changes, as for a drain, never enter it.

## Not measured
The budget's own gain. [Closing idle tenants](idle-tenants.md) removed most of the work in the scenario that would show it.
