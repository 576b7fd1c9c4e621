# Bug 479: the runtime's workers keep freed memory

- **Status:** fixed.
- **Found by:** `threads_of_a_burst_release_the_memory_of_large_commits`, which failed under load, on `d613e2b9` too.
- **Symptom:** after large commits, a server stayed at 410 to 455 MiB for 35 s or more, against the test's limit of 400.
- **Cause:** [bug 185's fix](185-threads-keep-freed-memory.md) covers only blocking threads. Each of the 16 workers has a heap too, which mimalloc collects only after 10,000 slow allocations. Small requests make few, so the plateau lasted longer on a slower machine.
- **Fix:** a worker collects its heap when it parks, at most every 5 s.
- **Test:** the same, unchanged.
- **Cost:** one clock reading for each park. A collection took 0.1 ms at the median, and at most 1.5 ms, in 184 samples.

MiB in the test's workload, 10 s after the last large commit, on a loaded machine:

| Variant | MiB |
|---|---|
| Before | 422, 445 |
| Workers collect (chosen) | 261, 292 |
| A forced collection when a blocking thread leaves the pool | 350 |
| Both | 198 |

A forced collection also purges the whole process's free memory at once, and short purge delays slow cold reads (`../round-trips.md`). It would happen hundreds of times just after a failover, so it was left out.
