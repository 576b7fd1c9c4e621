# Losing a server of 70 tenants on one machine

## Problem
The lost server should hold 70 complete tenants, which is over 100 GB, and a p99 needs 15 rounds. So the lost server starts alone, opens its tenants and has their fill paused. All figures below are single rounds on a machine with a load average of 47 to 120 on 32 cores.

## The paused owner failed before the fault
The first version sent the warm-up traffic (480 reads/s) straight to that server. Each cold key cost it up to 1.4 MB, so its 125 MB/s link was full, requests waited up to the 10 s store timeout, and the fault hit a cluster that was already overloaded.

| Warm-up | Reads before the fault, p50 | First cold read, p50 / max |
|---|---|---|
| Zipf traffic on the paused owner | 2,258 ms | 2,066 ms / timeout |
| No background traffic | | 213 / 373 ms |
| Zipf traffic, its keys read once beforehand | 3.6 ms | 185 / 228 ms |

A complete owner has no misses, so the first row measured the benchmark. Lowering the rate would also have lowered it after the fault, where it matters. Reading the warm-up's keys first makes the owner behave as a complete one and leaves every key drawn after the fault as cold as it was. It added about 15 s to a round with a 4 s warm-up, so the default is 2 s. Warm-up writes still miss index pages on the old owner. The hottest tenant is filled completely, because 100 writes/s with a miss each would queue behind its one writer.

## A crash is silent at first
We assumed that SIGKILL resets connections at once. Linux frees a process's memory before it closes its sockets, and in one round the reset came after 237 ms. The benchmark now reports that delay, and the clock still starts at the signal.

## Deleting the servers' disks
On ext4 mounted with `discard`, a round whose load ended after 30 s took 365 s: the rest went into ending the servers and deleting their fragmented sparse files. On tmpfs that takes 1 s. These figures are from tmpfs, so they leave out disk latency.

## Timing a fault that somebody else injects
On several machines the fault can come after the agreed time, and then the old owner answers the first requests and flatters the result. `fleet load` polls each lost server's `/health` every 4 ms around the fault and reports the last answer.
