# A burst of opens on several servers

## Problem

After the store client's queue became logarithmic and followers backed off, 1,500 tenants opened at once on one server. On four busy servers, 6,000 did not: after 50 s each server had sent about 100,000 GETs and owned 48 to 514 tenants, and requests timed out after 60 s.

## Cause

A collected log slot looks free, so a free slot counted only if a manifest had been requested less than 5 s earlier. Each probe reads a window of 17 slots with the manifest beside it, and the queue is fair among tenants, so every window takes as long as the whole queue. Once that was over 5 s, every probe distrusted its answer and sent its window again. The load then sustained itself.

The first suspect, by reading, was standbys that probe when their owner's updates are late. That accounts for under 200 requests a second, not 2,000.

## Fix

The floor only rises. A manifest that is read *after* the slot therefore proves that the slot was retained, however long either read took. A distrusted slot now costs one more request, and the loop cannot repeat. Seals are verified in the same way.

With that change alone, the same 6,000 tenants opened in 24 to 31 s in each phase (first write, after a crash of all servers, after the loss of all disks), with no error, on a machine with a load average of 70 to 90:

```sh
pagefill-faults open --tenant-count 6000 --server-count 4 --concurrency 2000
```

Our checks had missed it because no workload had a queue that long, and a store that slow also fails other things first. A test now reads and seals a log on a store that takes 6 s for every request.

An open still costs about 60 requests, most of them the windows of the owner and the standby. A standby is told where the log ends, so its window is now only that long.

## First writes at 40,000 are still not proportional

Reads after the loss of all disks take 1.8 to 2.0 ms a tenant from 2,500 to 40,000 (`fault-workloads.md`). First writes take 0.9, 1.2 and 2.1 ms, and their CPU time rises from 14 to 48 ms a tenant.

My guess was that owners ask each standby ten times a second whether it has loaded, which is quadratic while thousands wait. `10a0756` backed that off to a quarter of the time already waited. One run at 40,000 then took 79 s against 85 to 100, at 42 ms of CPU a tenant. Two more had not finished after about 150 s, on a host that kept the machine's cores waiting 17 times as long. That shows no gain, and that the phase can slow down sharply when CPU is short. The next commit that touches `replication.rs` removes the change. The phase has not been profiled; each owner also runs three periodic checks twice a second.
