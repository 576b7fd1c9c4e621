# Bug 366: new standbys hardly load under CPU pressure

- **Status:** fixed.
- **Found by:** a model-run check of the limits.
- **Case:** `tests/cases/overload/new_standbys_load_slowly_under_cpu_pressure.py`.
- **Symptom:** after a rack's loss among 600 servers, 31% of the lost tenants had a loaded standby within 40 s.
- **Cause:** each read of a working set waits twice in the queue for spare CPU, while it holds one of the server's two permits. That queue releases 50 waiters a second, and has every tenant's routine steps. Fills had a rate of their own.
- **Fix:** a first load has its own rate on both servers, and never enters that queue. After a peer's failure, a server's fills wait while it loads a working set, as an owner or a standby. See [the design](../standby-reload.md#under-cpu-pressure).
- **Tests:** `new_standby_does_not_queue_behind_routine_work_under_cpu_pressure` in `crates/pagefill-cluster/tests/cluster/standby.rs`, and `fill_waits_for_a_working_set_only_after_a_failure_and_never_starves` in `crates/pagefill-store/tests/scheduling/cpu_pressure.rs`.
- **Cost:** a server loads working sets at 100 MB/s at most, also on a faster link. Fills start later, by the time of the loads.
