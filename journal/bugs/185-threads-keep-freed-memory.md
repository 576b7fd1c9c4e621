# Bug 185: the threads of a burst keep freed memory

- **Found by:** the fault harness, with one batch in 40 at 1.5 MB (`restored-checks.md`), and probably before that with seed 8400 (`promise-check.md`).
- **Symptom:** a server stayed above the bound of 512 MiB for a minute. With that workload and 220 faults that restart no server, it failed again with 594 MB.
- **Cause:** memory followed the number of threads. Tokio uses its blocking threads in turn, so those of a burst never reach their idle timeout under load. mimalloc keeps a heap for each, and collects it only after 10,000 slow allocations of that thread. The first guess, the backlog of an outage, was wrong: a peak of 1,099 MiB fell to 342 within 8 s.
- **Fix:** a blocking thread collects its heap after its work, at most every 5 s. 30 s after a burst of 200 threads and 15 s of large commits, a server has 256 and 259 MiB, against 555 and 586. Two such fault runs then kept the bound; their highest samples were 475 and 527 MiB, so the margin is small while large commits go on. One of them failed its last audit instead, because a planned move removed the file that it was comparing.
- **Tried:** mimalloc's options left 404 MiB (`generic_collect=1`), 454 (`page_full_retain=0`) and 484 (`page_reclaim_on_free=-1`). `purge_delay=0` left 261, but short delays slow cold reads (`round-trips.md`).
- **Test:** `threads_of_a_burst_release_the_memory_of_large_commits` in `tools/pagefill-faults/tests/black_box/resources.rs`.
- **Cost:** one more allocation and channel for each blocking task, and a collection in one task of each thread every 5 s. The effect on latency was not measured.
