# Bug 198: the deleted source of a fork was swept every 10 s for ever

- **Found by:** the simulation's idle check, in 1 of 2,500 seeds. With that check in every schedule, 8 of 300 seeds of `stray-not-found` failed.
- **Symptom:** idle servers sent 5 store requests a second, where 4 are allowed.
- **Cause:** sweeps run every quarter of the retention, and at least 10 s apart on average. A deleted tenant stays on their list while a fork uses its layers. Each sweep of it took about 12 requests, with a write of its manifest.
- **Fix:** a server pauses the sweeps of a name that only waits for forks, for as long as it has already waited, and 300 s at most. A failure or a released pin ends the pauses.
- **Wrong guess:** a sweep of a name that is in use again reads 64 log slots. Reading fewer changed none of the 8 seeds, and I reverted it.
- **Test:** `deleted_source_of_a_fork_is_swept_rarely_until_the_fork_is_deleted` counts 59 sweeps in 600 s without the fix, and allows 2.
- **Cost:** with a retention under 40 minutes, layers that the last fork has released are deleted up to 300 s later.
